# F4: an import undoes two kinds of correction

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Another credential's import that put back an older value, and a record that the feed's credential had added with `put`, were
overwritten or deleted without being listed.

## Cause

Two deliberate and undocumented exceptions: any import that restored an earlier hash counted as a revert, and an editor's
own addition corrected nothing.

## Fix

Both are gone. Only an import id that starts with `revert:` makes a revert.

## Cost

After another credential's restore, the feed's next change of a restored row is a conflict. `--delete-missing` keeps and
lists records that its own credential added with `put`.

## Test

`a_row_is_compared_with_what_the_corrections_replaced` in `verdict.rs`, in which those two cases expected no verdict before.
The property test in `cluster/edit_model.rs`.
