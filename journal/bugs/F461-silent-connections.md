# F461: silent connections held every slot

## Found by

A model tester, by reading. The developers reproduced it.

## Symptom

While `max_connections` sockets sent nothing, every reader was reset until their handshakes timed out after 10 s.

## Cause

No handshake was ever evicted, so that overload would not waste them.

## Fix

A full table may evict a handshake that has lasted for 2 s. Nodes then get ordinary slots too.

## Cost

A very slow handshake can be aborted if the table is full and has no connection that has been idle for longer.

## What remains

A sender of `max_connections` new sockets every 2 s still fills the table, and then the handshakes that are reserved for nodes.
That needs a limit for each address, in a firewall.

## Test

`eviction::connections_that_send_nothing_exclude_no_reader`.
