# F10: a revert across a lost history is silently partial

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An import was resumed after the loss of every publisher disk. Its revert undid only the second part, at exit 0.

## Cause

Only gaps after the import's last version counted, and a part that follows a loss is numbered from zero.

## Fix

Any gap after the first known edit counts, and so does any loss before it that has not expired. Counting only a gap directly
before the import was rejected, since another edit may precede the resumption. A default id now holds the version at which
it was created, which excludes the gaps before that.

## Cost

For the retention period after a loss, reverting an import with a chosen id needs `--allow-incomplete`. The fault harness's
revert episode therefore uses an id of the default form.

## Test

`the_revert_of_an_import_that_may_have_begun_in_a_gap_needs_confirmation` in `cluster/reverts.rs`.
