# F912: a mirror that cannot write its `.publishers` file neither exits nor becomes ready

## Found by

An independent model tester ([report](../finds/fourteenth-core.md)).

## Symptom

A mirror was upgraded while the volume of its high-water mark was full. It ran without becoming ready, and its log named no file.

## Cause

The follower treated the failed write as a failed pull, and dropped every publisher's reply. Only the store's failed writes ended the process.

## Fix

The mirror exits with the file's path, as R6 promises. The rule for receipts is unchanged: the group in memory changes only after the file has.
Continuing with a record in memory alone was rejected, since a restart would return the receipts to the former group.

## Cost

Release 0.3.0 ran with a full volume. The upgrade steps now ask for room.

## Test

`failed_writes::a_mirror_exits_if_it_cannot_record_the_publisher_group`, and the script.
