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

## Why the rest has no fix

Three public addresses, or repeated connections from a private one, can still name two operators. Take two executions:

- Operators 1 and 2 send garbage to some readers and answer everybody else correctly. Those readers report them.
- All operators are honest. Hostile readers at the same addresses discard the answers of 1 and 2, and send the same fallbacks and reports.

Server 3 receives the same bytes in both, even if it makes lookups of its own. The protocol promises that it names 1 and 2 in the first, so it
names them in the second. Signed answers would not help, since a liar omits the signature and no reader can prove that. Readers are
anonymous, so a higher threshold only needs more addresses, and misses real liars on a quiet server.

The advice changes only which five operators are asked first. A suspect is still used if no other five answer, and the owner's suspension has priority.

## Test

`fallback_monitor::tests::one_client_names_no_suspect_however_often_it_reports` and
`link_limiter::tests::two_clients_that_withhold_acknowledgments_set_no_limit_on_a_quiet_server`.
