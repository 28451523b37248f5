# F11: listings with a prefix fail on large tables

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Above about 100 MiB, an import or export with a prefix failed with `too_many_data_frames` unless many keys matched.

## Cause

Each chunk of rows became a body chunk, even an empty one, and h2 closes a connection after 100 empty frames.

## Fix

Lines are sent once they reach 16 KiB, or after 2 s. With no line, a space is sent. An empty line would have broken programs
that parse each line.

## Cost

None.

## Test

`an_export_passes_many_rows_without_a_match` in `group/large_transfers.rs`.
