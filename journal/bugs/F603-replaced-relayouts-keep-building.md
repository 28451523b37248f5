# F603: replaced relayouts keep building beside their successors

## Found by

An independent model tester, as a lead.

## Symptom

Forty dry runs with different widths ran six builds at once.

## Cause

Only reads of rows check the cancellation, and nothing made the next build wait.

## Fix

A build holds a lock until its blocking task returns.

## Cost

A relayout that replaces another can wait for the rest of that one's current step.

## Test

`a_cancelled_build_holds_the_lock_until_it_returns`, and the script.
The unit test [fails without the fix](../test-review.md#four-tests-without-their-fixes).
