# F664: a record that fits widens fixed rows

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

A put of 3,000 bytes widened fixed rows of 4,096, which a relayout had filled with larger values.

## Cause

A request needed rows of 1.5 times its largest record, also with a fixed width. A relayout does not.

## Fix

Requests and reservations keep a fixed width if a row can hold their largest record. The checks in `row_width.rs` count no more
width than placement has chosen.

## Cost

Every probe rejects such a record more often than a smaller one. Placement then adds rows or widens them, as F289 describes.
That rate was not measured.

## Test

`a_fixed_width_changes_only_for_a_record_that_exceeds_it` in `placement.rs`, and `a_record_that_leaves_the_width_unchanged_is_accepted`.
