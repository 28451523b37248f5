# Which records a revert lists

With 60 seeds instead of 8, the model test expected a revert to list a record, and it did not. There were two causes. Both predate declarations.

## Seed 9: the product was wrong

The revert took an edit as rolled back if any newer revert had brought back a record from before it. That is false once another
revert is undone:

1. Import `addition` adds a record with 5 mg, and import `typo` makes it 500 mg.
2. Both are reverted, and the revert of `typo` is undone. The record has 500 mg again.
3. A put changes the title, and carries over 500 mg.
4. `revert typo` printed "1 already as before", listed nothing, and left 500 mg. Release 0.3.1 does the same.

In the seed's own history the record was right, which hid the harm. An edit now counts if it stands, or if the current record descends from it.
Only the newest revert on the record's line of descent skips edits, so one hash tracks that line. Asking only whether the edit stands was not
enough: the first run of a revert ends that, and a second run must list the record too.

Seed 62 then showed the same kind. The revert of an editor took that editor's own undo as already undone, and so its edit as still reverted.
Whether an edit stands is now asked of the history before this revert too.

## Seeds 23 and 25: the model was wrong

A target had several edits of a key, another revert had already selected the oldest, and a restore then wrote the record from before all of them.
The API defines `unchanged` as records that already have their content from before the target, and the product counted it so. The model
compared with the record before the oldest edit *that stood*, which the target itself had written.

The model now follows each edit's parent, and compares with the record before the oldest edit of the target that stands, or is an ancestor of such an edit or of the record. It still
exempts exactly one record. It also demands more than before: a reverted edit whose fields a standing edit carried over must be listed.

## Seeds 46, 62, 79, 82 and 94: an import's verdict (K47)

Release 0.3.1 fails seeds 46, 79 and 94 at the same assertions, and stops earlier in seed 62. The model is unchanged for all five.

| Seeds | What the import did |
|---|---|
| 46, 82, 94 | It kept and listed a record, but named a revert that selects no edit which wrote the row. |
| 62, 79 | With `--keep-corrections`, it wrote a value that was reverted, and did not list it. |

Both had one cause. A record can have a field that its newest standing change did not write, because a standing edit carried the field over.
`FieldChanges::new` then looked for the field's writer, and put it among the standing changes. That gave the writer two powers that it must not have.

1. If the writer was the importing credential's own reverted import, it ended the protection of all older corrections and reverts.
2. If the writer was older than the newest standing change, it was not found, and the revert that had repeated its value became a correction. That needs a
   change which was reverted, then an edit of another field, and then the undo of the revert.

The writers are now only added to the corrections, and only if they are not the credential's imports. Only an import that stands ends a protection.
A revert counts as the writer only if neither a reverted edit nor an undone revert explains the field. The history is then incomplete, and the revert
has undone a change that seems to stand.

Seeds 0 to 100 now pass. The cost is a conflict in one more case: a feed overwrites a correction, a put carries that value over, and the import is reverted. The feed's next value
conflicts with the correction, as it would if the revert had restored the record.

## The rule that a restore brings back no reverted value

The model's `carries_reverted_value` is the runbook's "A put that carried over the value of a reverted import does not bring that value back"
(F863, in 0.3.1). It replaces one exact expectation with another, and so accepts nothing more.

## Rules and constants of release 0.4.0

### Revert an import

- Each record becomes what its newest standing edit wrote, so the order of reverts does not matter. If that content has
  expired, the record stays and is listed.
- A record that was edited later is listed, since that edit may have carried over a field of the import. The revert writes
  it again unchanged, so that its history shows the revert. If the later edits only put back the record from before the import,
  it counts as "already as before".
- Reverts may run beside one another and beside other edits. A record whose edits overtake nine attempts in a row is only
  listed, and the revert exits with 3 at its end; run it again once they pause.
- Each credential has its own imports. If several have used an id, add `--editor NAME`.
- Stop a running import before you revert it. If a revert or its undo is interrupted, run it again. Until then, a restore that
  would bring back one of its edits is refused, and another revert keeps and lists that record.
- The revert prints its own id, and `tpir revert revert:release-17` undoes it. If several credentials' imports have that id,
  or the import was continued and reverted again, the id needs the editor or a run number: `revert:2:release-17@cms`.
  If two credentials have reverted one import, each revert stands until it is undone.
  If another credential begins to use the import's id during the revert, the printed id has two parts, joined by a comma.
- If the history may lack a part of the import, the revert needs `--allow-incomplete`. With an id that you chose, that
  includes a loss before its first known edit, for as long as the history would have kept the lost requests.
