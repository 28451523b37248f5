# F1213: A native client takes a floor for durable although its writer was killed before the fsync of the directory

## Found by

A model tester of the clients, on release 0.4.0. It was a lead from the code.

## Symptom

No power loss was staged. A second `tpir get` of one version made no fsync of the directory, so a power loss after its output could have lowered the floor.

## Cause

A floor that was read under the lock counted as durable. The kernel also releases the lock of a killed process. The Node.js store already synced in this case.

## Fix

A client syncs the directory before it relies on a floor that another has written. It also syncs the parents of the directories that it creates for the lock, which has no test.

## Cost

One fsync of a directory for each version that another process has stored first, and so for each `tpir get`.

## Test

- `get_prints_nothing_before_it_has_synced_the_directory_of_a_stored_floor` in `crates/cli/tests/cluster/lookups.rs`
