# F1214: A JSON object after the first 100 that has `key` is stored under its `id`

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

The import exited with 0, and the record that `key` named kept its old value.

## Cause

The check of later objects covered the default title and value, but not the key.

## Fix

It covers `key` and `id`, and the error names `--key-field`. Adding them to `is_default_field` failed two tests, because the detection of headers uses that function too.

## Cost

None.

## Test

- `a_key_field_after_the_sample_is_not_ignored` in `crates/owner/editor/tests/table_file/json.rs`
