# F862: an upgrade step reverts a corrected import

## Found by

An independent model tester.

## Symptom

Repeating the reverts of 0.3.0, as the changelog asked, removed a corrected import with the same id. A repeated undo published a bad dose.

## Cause

The step of F642 is meant only to add markers, but a revert selects every edit with its import's id, also later ones.

## Fix

The error was in the instruction. The step now leaves out undos, and reverts that an undo or another import with that id
has followed. A first attempt relied on a dry run that reverts no record, and failed: see [F932](F932-dry-run-misses-obsolete-revert.md). A restore's refusal says that
the command that it names also reverts a later import with that id. No option limits the revert of an import to some versions.

## Cost

A revert that the step leaves out stays without markers, so a restore that depends on them is still refused.

## Test

`upgrade_step_reverts_corrected_import.py`, which now follows the new step. It fails with the old one. Since only the instruction
changed, it passes on earlier builds too, and no test reads the changelog.
