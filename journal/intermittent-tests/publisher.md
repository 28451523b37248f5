# Intermittent failures in the publisher's and mirror's tests

## A backup of a running node

`adoption::a_newer_version_is_adopted_only_once_the_replicas_files_show_a_loss` failed in CI: a file vanished between the listing and
the copy. Four helpers copied a running node that way. They now use `snapshot_directory`, which accepts a copy only if it equals the
source afterwards. No assertion changed.

## A fault before the marks were complete

`impaired_links::an_export_works_after_a_failover_while_three_mirrors_are_unreachable` failed in CI with "no leader". A new follower
completes its high-water mark at its next poll of the leader, up to 500 ms after it is ready. If the leader dies first, both followers
look like lost disks, and refusing the export is right (`a_replica_that_a_lost_majority_left_behind_exports_nothing`).
`wait_until_all_joined` now waits for the marks, and the test for the four mirrors' too. With the poll slowed to 30 s, the old
fixture failed with CI's message, and the new one passed.

## Leader changes under overload

With over 200 runnable threads on 14 cores, five tests failed that assume one leader: a relayout's job vanished with its session, or a
request found no quorum. One logged handover was "too few mirrors reach this replica"; why the receipts were late was not established.
These tests are unchanged. `TPIR_TEST_LOG_FILTER=info` prints the nodes' logs.
