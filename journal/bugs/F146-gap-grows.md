# F146: a gap grew over later versions

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An export that was taken after a recovery could not be restored with `--keep-edits-after`, because the gap now ended after
its version.

## Cause

A gap ended at the version of the next stored batch. An epoch or a relayout has none.

## Fix

A gap ends after the version of its last request. The replica takes that from the store's request chain and records it, since
the store forgets it after 2²⁰ requests. The archive has it for expired batches.

## Cost

None. `before_version` may be lower than before, so a script's `--accept-gaps-before` still holds.

## What remains

A gap that was already 2²⁰ requests old at the upgrade keeps its wider bound.

## Test

`timeline_tests::a_gap_ends_at_its_last_request_whatever_versions_follow`, and
`history::the_loss_of_every_publisher_disk_is_reported_as_a_gap`, which now expects the exact end.
