# F28: with one slow mirror among five, edits never resume after a failover

## Found by

An independent model tester, on release 0.3.0.

## Symptom

The leader began an epoch every 5 s.

## Cause

An epoch had 5 s for its receipts, and each new attempt signed a new version.

## Fix

It waits without a timeout, and compares again only if the mirrors show a newer signed version that leaves too few for a quorum. That
also keeps an override whose receipts take longer than 5 s.

## Cost

None measured.

## Test

`impaired_links::edits_resume_after_a_failover_although_the_fifth_mirror_takes_six_seconds`.
