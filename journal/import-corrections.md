# Imports that meet corrections

## Problem

An import wrote every row that differed. A weekly feed thus undid a correction, and a restore with `--keep-edits-after`
kept 5000 mg, because it left a corrected record alone even if a bad import had overwritten the correction.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What the feed's row was last time | A state file beside the feed: lost with the host, and absent for a table's first import | The records that the corrections replaced, from the history |
| What a correction is | Only another credential's edit: a new deployment has one credential, which the feed and its correctors share | Any single edit, and another credential's import. One's own correction yields to a new value. |
| A correction during the import | A content hash on each operation: a rejection names one key, so many changed keys cost one request each | `if_unedited_since`. After a rejection, one request finds all corrected keys of the batch. |
| Exports without keywords or ranks | Write both fields on every titled line: built, and two migration tests that compare exports failed, as users' scripts would | A field that no line has is left alone, and counted |

I guessed that another editor's import could be treated like a put. But a file of corrections that puts back the value
from before a bad feed has the same history as an outdated feed, and was skipped at exit 0. A file with no unchanged row
is now refused in that case.

The first check for stray quotes in CSV refused the MedQuAD guides saved as CSV, for a line with `1,000 calories`. A line
now counts as a row only if its first cell is short.

## Measurements

Release builds, 17 processes on four cores of a shared host with a load average near 30. Changing 100,000 values of
200 bytes took 2.6 to 5.7 s at df4192e and 3.5 to 4.5 s with these checks, in six runs each.

## Corrections that have left the history

After 90 days, or at `history.max_bytes`, a feed put 500 mg back and restored a deleted record, with a warning and exit 0.

| Option | Verdict |
|---|---|
| Refuse every row that a gap may concern | Safe, but every table has a gap after 90 days. Kept only for history that is really lost |
| Who wrote a record, inside the record | Survives everything, but operators would see it and every scan would pay for it |
| Never expire a batch with a correction | One key pins a whole batch, without a bound |
| Merge a key's old edits into one | Depends on their order, so a replica that expired batches around a gap could not repair it |
| **At expiry, keep field hashes of the newest changes by each editor** | Chosen. Selecting the newest few commutes, so replicas merge copies of a changing archive |

The comparison now runs field by field, on the same digests before and after expiry. That closed another case: a
correction, a bad import, its revert, and then an import of another field left the correction unprotected.

I assumed that an entry had the fields that it wrote. It has one hash of them all, so a digest stays unresolved until the
key's next edit or the table supplies them. A random comparison with the unpruned history found that two retained imports
turn `correction, import, bad import, revert` into a false conflict; the walk now notices omitted imports.

`--overwrite-corrections` alone would have been the only way past a lost history, and it also undoes the known corrections.
`--accept-gaps-before` can stay in a feed's script, since a newer gap is refused again.

## Left undone

- A deleted key keeps its digests, so the archive is bounded by the keys that the table has ever held. Dropping a key that
  one editor added and deleted was rejected: a feed that had caught up with it would add it again.
- A feed that catches up with a correction writes nothing, so its next change of that row is reported as a conflict.

## Rules and constants of release 0.4.0

### Corrections

**A write replaces only what its author has seen.** An edit, or a revert, stands unless a newer revert that stands selects
it. Imports, restores and reverts keep a standing edit and list its key, or refuse, and bring back no reverted edit,
unless an option or the table below says otherwise. A standing edit's record includes the fields that it carried over, even from a
reverted edit, whose revert therefore lists it. A record that is edited or reverted while an import runs is kept and listed, whoever did it.

A correction is a standing `put` or `delete`, or another credential's import, since your standing imports last changed that field.
An import that brings back what a correction wrote, as a restore does, leaves it a correction. An import compares each
row that would change a field with the records that its corrections replaced:

A row that equals another credential's `put` or import confirms the fields that the file has. The import lists it as
`confirm` and writes the same record once, so that the history shows that your file has caught up. That hinders no revert.
A credential's first import of a whole table thus writes every record that others have changed. No file confirms a
deletion, since a row can be missing for other reasons: adding the record again with a new value is a conflict.

Corrections do not expire. If a field has more than [expiry keeps](../docs/editing.md#durability-and-size), a row that repeats any earlier content
is a conflict. So is a new value, once that many have expired or the key has had 1,000 contents.
If the history was [lost](../docs/editing.md#durability-and-size), each row that may undo one is a conflict,
until your imports have changed that field. Check those rows, and pass the `--accept-gaps-before VERSION` that the error names.

### Restoring an export

Each import since the export has a line. It starts with `overrides` if the restore undoes one of its edits, and otherwise with `later`,
as for a revert or a `tpir declare`. Then repeat the command without `--dry-run`. Fields edited outside an import since that version are preserved, unless that edit
was reverted, and so are reverts of older edits. The command refuses to run if the history has a gap since then, or if the
file has a row that the table did not hold in that version. If the exported record was reverted and the one before it has expired,
the restore repeats the later edits on the current record and lists it. A deleted one returns only if they wrote its value.
A put that carried over the value of a reverted import does not bring that value back.
`--overwrite-corrections` instead restores exactly the export, and
`tpir revert` undoes either. If the export has no keywords, or no ranks, records keep theirs. Formats and languages return with their
values, and those that `tpir declare` has set since [stay](../docs/editing.md#formats-and-languages).
