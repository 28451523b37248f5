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

## Cost

On a quiet server, at least three clients must report a liar. Each still avoids it by itself.

## What remains

Reports are anonymous, and a proof of a wrong answer would reveal shares. Three public addresses, or repeated
connections from a private one, can therefore still name two operators. That only changes which five are asked first.

## Test

`fallback_monitor::tests::one_client_names_no_suspect_however_often_it_reports` and
`link_limiter::tests::two_clients_that_withhold_acknowledgments_set_no_limit_on_a_quiet_server`.
