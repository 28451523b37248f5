# F911: mirrors that restart first refuse a running majority while a replica moves

Fixed: the other replicas [follow the move](../wrong-server.md) and state the new group at once. The test is that of
[F914](F914-crash-during-move.md).

## Found by

An independent model tester ([report](../finds/fourteenth-core.md)).

## Symptom

The mirrors restarted with the new address before the moved replica did. Replica 1 then crashed before its restart, and the mirrors refused
the leader of the other two until it was back. Nothing was lost.

## Cause

The mirrors never saw the moved replica leave at its recorded address, so they counted one of three as having left.

## Attempts

The runbook first restarted the mirrors last, which avoided the state. Two changes of the [rule](../publisher-groups.md) were examined, and not built:

- **Count a new address that states a recorded index as that member.** The process at the old address may still run. It and replica 1 would
  pass the read barrier with unexpired receipts while the new group acknowledges edits, which is F764 again.
- **Count an unlisted member as having left.** Replica 1 is still listed and holds receipts, so the same stale read follows.

Either needs the mirror to withhold receipts from both groups, durably, until the former group's have expired. That was not tried.
