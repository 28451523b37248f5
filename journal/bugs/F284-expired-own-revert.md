# F284: a feed's expired revert refuses its next import

## Found by

An independent model tester, on the fix of F164.

## Symptom

90 days after a feed had reverted its own import, its next change of the row was a conflict.

## Cause

Three archived changes of a credential may hide older ones, so its revert counted as a correction.

## Fix

The caller's own reverts are exempt, as its imports were: what they may hide protects nothing.

## Cost

Another credential's expired revert still gives a conflict if that credential has three expired imports or reverts of the
field.

## Test

`expired_reverts_still_cancel_their_targets` in `cluster/reverts.rs`.
