# F108: another table's scan server silenced the mirror

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After a new deployment was created from an export, no mirror became ready, although every node had the new files. Nothing was logged.

## Cause

A scan server of the old table had polled its new mirror. A poll carried a bare version number, which the mirror took for one
that it had lost.

## Fix

A poll names its table in a header, and the mirror refuses another. It logs when a scan server is ahead of it.

## Cost

None.

## What remains

Nothing. A scan server of 0.3.0 sends no header, and since 0.4.0 its polls are refused.

## Test

`old_disks::scan_server_of_another_table_is_refused_and_does_not_silence_the_mirror`.
