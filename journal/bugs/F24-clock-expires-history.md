# F24: one wrong clock expired the history for good

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Four seconds with a clock 100 days ahead removed a replica's history. As the leader it refused to revert a new import.

## Cause

Each replica expired by its own clock, and never copies expired batches again.

## Fix

A replica asks the others how many requests they find too old, and expires those on which it and a majority agree.

Agreeing on the time would not have been enough: a leader whose clock is behind dates its batches in the past for everybody.
So each replica counts from its own time of the commit.

## Cost

Nothing expires by age without a majority, or until a majority is upgraded. While batches expire, each replica sends the
others one small request a second.

## What remains

A replica that 0.3.0 has already expired in this way needs its `history.redb` deleted.

## Test

`history_expiry::history_expires_by_the_clocks_of_a_majority_and_not_by_one`, and
`timeline_tests::a_leaders_wrong_clock_does_not_shorten_the_retention_period`.
