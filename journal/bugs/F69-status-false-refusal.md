# F69: status reports refusals while lookups work

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With one overloaded operator, 20 of 20 lookups succeeded and 20 of 20 runs of `tpir status` exited with 3.

## Cause

To choose a quorum, the probe shows its reader two honest operators as down. With the overloaded one that made three,
and the reader's refusal was reported.

## Fix

After such a refusal, a reader with no exclusions decides.

## Cost

One more lookup for each such refusal.

## Test

`probe::probe_reports_no_refusal_while_two_operators_refuse_every_query_as_overloaded`.
