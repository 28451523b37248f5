# F1212: A running client's floor moves when a symbolic link in the directory part of `floor_file` changes

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

After a deployment pointed `current` elsewhere, two clients of one floor returned version 2 and then version 1.

## Cause

Both stores resolved only a link in the last component.

## Fix

Both resolve every component when the client is created, also where the file or its directory does not exist yet.

## Cost

None.

## Test

- `floor_stays_in_place_when_a_link_to_its_directory_changes` in `crates/client/client/src/native/floor_file.rs`
- `keep the floor in place when a link to its directory changes` in `web/test/workers.test.ts`
