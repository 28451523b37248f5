# F289: imports widen rows that `--row-bytes` has fixed

## Found by

An independent model tester, who tried to break the fix of F19. Release 0.3.0 has it too.

## Symptom

Rows of 6,144 bytes became 6,912 with values of up to 4,000 bytes.

## Cause

By reading: placement answers `ProbesExhausted` with wider rows, even if the width is fixed.

## Fix

Open, and not attempted yet.

## Cost

None.

## Test

The script, as an expected failure.
