# F862: an upgrade step reverts a corrected import

## Found by

An independent model tester.

## Symptom

Repeating the reverts of 0.3.0, as the changelog asked, removed a corrected import with the same id. A repeated undo published a bad dose.

## Cause

The step of F642 is meant only to add markers, but a revert selects every edit with its import's id, also later ones.

## Fix

The error was in the instruction. The step now repeats a revert only if its dry run reverts no record. A restore's refusal says that
the command that it names also reverts a later import with that id. No option limits the revert of an import to some versions.

## Cost

A revert that the step leaves out stays without markers, so a restore that depends on them is still refused.

## Test

`upgrade_step_reverts_corrected_import.py`, which now follows the new step. It fails with the old one.
