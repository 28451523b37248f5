# F664: a record that fits widens fixed rows

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

A put of 3,000 bytes widened fixed rows of 4,096, which a relayout had filled with larger values.

## Cause

A request needs rows of 1.5 times its largest record, also with a fixed width. A relayout does not.

## Fix

Open, and not tried. Placement could first try the fixed width, and widen only if every probe rejects the record. The checks in
`row_width.rs` assume the factor too.

## Cost

None.

## Test

`fitting_record_widens_fixed_rows.py`, as an expected failure.
