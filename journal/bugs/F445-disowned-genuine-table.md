# F445: a publisher's restart during the recovery from a forgery disowns every table

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

No lookup, and `find-manifest` reports no valid table.

## Cause

The publishers signed an epoch after the owner had read their heads, and `find-manifest` applied the mistaken retirement.

## Fix

`find-manifest --data-directory` ignores retirements, so the steps can be repeated and lose no edit. The runbook also disables the
units.

## Cost

None.

## Test

`retirement::a_table_that_a_retirement_has_disowned_can_be_named_in_the_next_one`, and the script, which now repeats the steps and
failed before the fix.
