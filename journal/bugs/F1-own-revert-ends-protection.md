# F1: an import undoes a correction after its credential's revert

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A pharmacist corrected a dose, a leaked credential overwrote it, and the feed's credential reverted that or restored an
export. The next feed put the old dose back and listed nothing.

## Cause

A revert was an import of whoever ran it. The importer looked for reverts only by comparing hashes among consecutive
imports, so the revert of a single edit counted as the feed's own change, which ends every older correction. The restore and
the revert had two more ways to recognise a revert.

## Fix

`RevertTracker` (`protocol/src/standing.rs`) is now the only such place. It takes a key's edits newest first. A revert
cancels the edits that its id names, as long as their content hashes form a chain back to the record that it wrote. A revert
whose chain is incomplete stands as a correction. The publisher marks each edit of a provenance with its status, before it
prunes them. It streams, since a request can cover millions of edits.

An exact restore is an ordinary import, so a second rule covers it: an import that writes what an older correction wrote
leaves that correction in force.

The archive keeps only the newest changes of each editor. Cancelling all eight of them would have hidden a ninth that
stands, so archived edits of an editor whose list is full neither cancel nor are cancelled.

Two attempts failed the existing test that compares pruned with full histories: the search for the older correction could
reach edits that pruning drops, and it counted changes differently from pruning. It now stays within what is retained, and
is a conflict if the source may be omitted. The new property test, at seed 16, found a false `keep`: adding a record counted
as correcting its empty keywords.

## Cost

More rows are kept or conflict. After `--overwrite-corrections` on a field with eight puts or three imports of one other
credential, its next change conflicts once more. The same can follow a revert that has expired.

## Test

`a_revert_of_later_edits_leaves_a_correction_protected` in `cluster/reverts.rs`. The property test in
`cluster/edit_model.rs` runs random commands of three credentials on a real cluster, against a model that runs forward and
keeps whole states.
