# F904: a restore does not check its unchanged rows against its version

## Found by

A model tester's lead, confirmed on the real programs.

## Symptom

An import had put exported values back over later corrections. A restore with too high a version exited with 0 and repeated none of them.

## Cause

The check of F447 covered only the rows that the restore writes.

## Fix

It covers every row. A record that was added between the two versions and deleted since is in neither the file nor the table, and is
still not checked.

## Cost

A restore reads the provenance of its unchanged rows too.

## Test

`a_restore_refuses_a_file_that_is_older_than_its_stated_version` in `cluster/corrections.rs`.
