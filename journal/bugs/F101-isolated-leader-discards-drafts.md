# F101: an isolated leader makes every relayout fail

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Each mirror downloaded and deleted the new leader's draft dozens of times.

## Cause

The old leader heard of no new term, so its session, and its order to discard drafts, never ended.

## Fix

A session ends after three checks, a second apart, without a majority of heartbeat replies.

## Cost

A leader that loses its majority for about 6 s begins a new epoch when it is back.

## Test

`impaired_links::a_leader_that_no_replica_answers_ends_its_session`.
