# F450: concurrent reverts leave a reverted import published

## Found by

An independent model tester.

## Symptom

Two reverts of two bad imports both exited with 0, and every record had one of the bad doses, in 10 of 12 rounds.

## Cause

The sequencer skips a key that was edited after its page was planned. The revert then only listed it, even if that edit
was the other revert.

## Fix

The skipped keys are planned again on the newer version, until none is left.

A key that is edited in every version would never finish, so after eight retries without progress the rest is listed as
before, without a marker. Running the revert again adds it; see [F903](F903-overtaken-revert-exits-with-0.md).

## Cost

One more version for each overtaken page, and up to eight for a key that is edited without pause.

## Test

`a_revert_that_another_edit_overtakes_still_cancels_its_import` in `cluster/reverts.rs`.
