# F144: records of a revert or resumed import stay unsearchable (also F102)

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With one scan server down, a revert or a resumed import exited 0, and searches missed its records until all seven operators
were back. A second tester reported the revert as F102.

## Cause

Both deferred their titles to a relayout. Only an import's first run had a fallback.

## Fix

Both commands share the fallback. It takes the keys from the credential's own history, reaching back far enough to cover the
deferred count, and sends them to `/v1/index`. Rewriting the records instead would have counted as later edits, and blocked
the revert of the interrupted import.

## Cost

One more route. The count of deferred records stays until a relayout, so until then later imports index those records again.

## Test

`a_revert_makes_its_records_searchable_without_a_relayout` in `cluster/reverts.rs`.
