# F161: nested reverts end a row's protection

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

After a feed had reverted its newer import and a pharmacist the older one, the next feed published the older one's dose
again.

## Cause

The verdict paired each reverted edit with the nearest newer revert.

## Fix

It pairs them by the revert's selection, and prefers another credential's revert. A revert counts if it is newer than the
feed's last change, even if its target is older.

## Cost

None.

## Test

`a_feed_keeps_a_revert_by_another_credential_that_follows_its_own` in `cluster/reverts.rs`, and the random sequences of
`cluster/edit_model.rs`.
