# F447: a restore trusts its version

## Found by

An independent model tester.

## Symptom

A deployment was created from an export of version 11. The runbook's restore of that file undid the corrections of the new
versions 3 and 4, listed neither, and exited with 0.

## Cause

Nothing checked that the file had the content of the stated version. Any version above the true one had this effect.

## Fix

The provenance reports the record before a key's oldest edit after the version. A restore is refused if it would write a
row that the table has not held in that version or since. A version that is too low still works, unless the provenance has
omitted the matching record.

A version inside the export was rejected: existing backups lack it, and the new table's numbers start again.

## Cost

A restore reads the provenance of every record that it writes. A backup that was changed by hand needs an ordinary import.

## Test

`a_restore_refuses_a_file_that_is_older_than_its_stated_version` in `cluster/corrections.rs`.

The leniency towards a low version caused [F542](F542-restore-accepts-later-record.md), and is gone.
