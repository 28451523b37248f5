# F642: a revert by release 0.3.0 is forgotten

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

Release 0.3.0 reverted a leaked credential whose wrong dose an import had overwritten. After the upgrade, a restore or the revert of that
import published the dose.

## Cause

Whether an edit stands is derived from its key's history, and that release wrote nothing to a key that was edited later. An interrupted
revert leaves the same state.

## Fix

A restore and a revert also consult the list of reverts. If one selects a standing edit that they could bring back, and the key has no
trace of it, the restore is refused with the command that completes that revert, and the revert keeps and lists the record.

Treating such an edit as reverted was rejected: beside a revert that is still running, the undo of that one would no longer restore it.
Reverts of other editors by a credential with prefixes do not count, since they skip keys on purpose.

The rest cannot be fixed. If the old revert changed no record at all, it wrote no version, so every disk equals that of an execution
in which nobody ran it. There the edit stands, and a restore must repeat it. The changelog's upgrade step repeats the old reverts.

## Cost

Each page lists the reverts in the history, and reads more of it if a later one may be partial. Beside a large running revert, another
may list records that the first then restores.

## Test

`neither_a_restore_nor_a_revert_brings_back_an_edit_that_another_revert_has_skipped` in `cluster/reverts.rs`. The script with
`--no-writes` is the expected failure.
