# F1215: A damaged name in an export's `escaped_fields` cell, or a renamed column, leaves the `'` in the imported value

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

Two of 175 variants of import files were misread without a warning.

## Cause

A name without a column was skipped, since an editor may delete a column.

## Fix

Such a name is an error if the row has an unlisted cell that starts with `'`. An export lists every such cell. A deleted column still imports.

## Cost

None.

## Test

- `an_escaped_cell_whose_name_is_damaged_or_renamed_is_refused` in `crates/owner/editor/tests/table_file/main.rs`
