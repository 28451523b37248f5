# F73: a relative floor path followed the working directory

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A Rust program that changed its directory returned version 3, and version 2 after a restart.

## Cause

The path was resolved at every use.

## Fix

`load_config` makes a client's `floor_file` absolute, and `FloorFile::new` resolves any path once. Node.js had the same
mistake in `createClient` and `DirectoryFloorStore`.

## Cost

None.

## Test

`floor_file::tests::relative_path_is_resolved_against_the_working_directory_at_creation`, and "keep a relative floor
path where it was at creation" in `web/test/workers.test.ts`.
