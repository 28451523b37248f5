# F542: a restore accepts a row that the table held after its version

## Found by

An independent model tester, who tried to break the fix of F447.

## Symptom

With a version that was too high, a restore undid a put and a deletion unlisted, because a reverted import had written its
rows since.

## Cause

The check of F447 accepted any record since the version, so that a version that is too low would work.

## Fix

The row must be the record of exactly that version.

## Cost

A version that is too low is refused too, if a record that the restore writes differed then.

## Test

`a_restore_refuses_a_file_that_is_older_than_its_stated_version` in `cluster/corrections.rs`.
