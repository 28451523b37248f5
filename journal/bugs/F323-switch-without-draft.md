# F323: a logged switch whose drafts are all gone stops edits

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

No edit after a crash in a relayout's switch and 3 s of read errors at the restart.

## Cause

A store deletes its draft with a damaged table, and the state machine then waits for a version that nobody can sign.

## Fix

Open, and not attempted yet. Keeping the draft needs its request ids copied again, because the replacement table may be of another
timeline. A draft that is really lost needs a way to abandon the unsigned entry.

## Cost

None.

## Test

The script, as an expected failure.
