# F288: a correction keeps a resumed import from indexing

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

With one scan server down, a resumed import left its titles unsearchable if one of its records had been corrected.

## Cause

It took the deferred records for its own only if it had as many unchanged rows.

## Fix

Half as many suffice. Any number does for a revert, and for an import that continues an id.

## Cost

The count has no owner. An import that is resumed without its id, while another has deferred more records, only warns.

## Test

`a_repeated_import_indexes_the_titles_of_its_killed_run_although_one_record_was_corrected` in `cluster/editing.rs`.
