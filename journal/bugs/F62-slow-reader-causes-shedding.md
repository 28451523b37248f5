# F62: one slow reader makes servers shed the others

## Found by

An independent model tester, on release 0.3.0.

## Symptom

One reader behind a slow link made idle servers refuse half of the other readers. One slow connection to a shard made
its whole operator refuse 97%.

## Cause

The delay meter took any ten samples as a shared queue, even from one connection. A heartbeat's delay included the
sender's write queue, which forwarded parts never use.

## Fix

A window counts only with ten distinct clients. A client is a public address, or a single connection from a private or
loopback address, which may be a proxy's or a load generator's. The id is a hash with a key of the process, and cannot
be printed. Heartbeats carry only the scan's delay; the write delay still lowers the sender's weight.

## Cost

A link that fewer than ten clients saturate causes no shedding. A warm benchmark of a link therefore needs ten threads.

## What remains

Ten slow connections from private addresses, or ten public addresses, can still make a server shed while no other reader
has a request there.

## Test

`delay_meter::tests::many_samples_of_a_few_clients_show_no_queue` and `client_id::tests`.
