# K17: anonymous clients name honest operators or lower the link limit

## Found by

The developers, by reading. A model tester then named two operators with 20 reports.

## Symptom

One connection's reports made a server advise readers to avoid two honest operators. Two sockets that withheld
acknowledgments could set a limit on the link.

## Cause

Reports were counted without regard to their sender. The limiter summed lossy sockets over five samples, so it counted
each up to five times.

## Fix

One client, as F62 defines it, contributes at most a quarter of the rate that names a suspect. A limit needs ten
distinct lossy clients within one sample.

## A regression of that fix

`readers_avoid_liars_that_other_readers_have_reported` then failed once in CI. Busy clients' fallbacks still counted in full, so
servers advised the full query before they could name a suspect. Only the 1 lookup in 16 that still tried a quorum reported
anything, which at 20 new readers a second is just the threshold. Naming the liars took up to 3 s on an idle host. A
client without evidence now also reports from a full query with which it started, at the cost of one fallback's checks.
`recovery::new_reader_that_starts_with_the_full_query_names_the_liars` tests that.

## Cost

On a quiet server, at least three clients must report a liar. Each still avoids it by itself.

## What remains

Reports are anonymous, and a proof of a wrong answer would reveal shares. Three public addresses, or repeated
connections from a private one, can therefore still name two operators. That only changes which five are asked first.

## Test

`fallback_monitor::tests::one_client_names_no_suspect_however_often_it_reports` and
`link_limiter::tests::two_clients_that_withhold_acknowledgments_set_no_limit_on_a_quiet_server`.
