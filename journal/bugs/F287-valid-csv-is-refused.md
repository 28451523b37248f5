# F287: valid CSV files are refused

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

Cells with several lines that had "4,000 mg" or "48,XXYY" needed `--quoting standard`.

## Cause

The fix of F171 counted such lines as rows, whatever their width.

## Fix

Unless all lines look like rows, only those count that have the header's width and cannot be prose. A long first cell is
no evidence if it is the quoted one.

## Cost

None.

## Test

`a_csv_cell_may_hold_lines_of_prose` in `table_file/quoting.rs`.
