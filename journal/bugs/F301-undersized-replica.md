# F301: a spare replica without a table blocked every relayout

## Found by

An independent model tester. The fix of F12 caused it.

## Symptom

With all seven operators serving, one added replica on a small host made a relayout fail after two minutes.

## Cause

Such a server now polls its mirror, so that it can load a smaller layout, and the mirror waited for every server that polls.

## Fix

Its polls say that it has no table. The mirror waits for it only while the other servers have not loaded every shard.

## Cost

None.

## Test

`scan_servers::tests::a_scan_server_without_a_table_is_awaited_only_while_a_shard_is_missing`.
