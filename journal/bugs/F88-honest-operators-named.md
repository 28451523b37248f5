# F88: honest operators were named as liars

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A liar that corrupted only quorum answers was never reported, and four honest operators were in turn.

## Cause

A full answer that was still outstanding counted as wrong. Two liars whose errors cancel could also make an honest
answer look wrong.

## Fix

`Evidence` keeps the quorums that failed to verify. Each rules out one of the 21 pairs as the faulty one, and only an
operator in all remaining pairs is reported.

## Cost

A fallback waits up to half its latency for the other answers, and verifies all 21 quorums. A liar that corrupts only
quorum answers is named by busy clients, and never by new readers, who have no evidence.

## Test

`recovery::liar_that_corrupts_only_quorum_answers_is_named_and_no_honest_operator_is`, which also compares the traffic
of different keys, and the two tests after it.
