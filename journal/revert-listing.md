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

## Five of seeds 0 to 100 still fail

All five concern an import's verdict, not a revert. None is fixed, and the model is unchanged for them. Release 0.3.1 fails seeds 46, 79 and 94
at the same assertions, and stops earlier in seed 62. The test with formats passed seeds 0 to 99, before the change for seed 62.

| Seeds | What the import does |
|---|---|
| 46, 82, 94 | It keeps and lists a record, but names a revert that selects no edit which wrote the row. Only seed 46 is analysed, below. |
| 62, 79 | With `--keep-corrections`, it writes a value that was reverted, and does not list it. |

In seeds 62 and 79, the importing credential's own later import was reverted too, but a standing edit carried over its field. By reading,
`FieldChanges::new` takes that import as the credential's last change of the field, which ends the protection of older reverts. The model counts only
imports that stand. The docs say "since your imports last changed that field", and do not decide between the two.

In seed 46, a feed's two imports are reverted. The revert of the first is undone, a put changes the title, and the revert of the second is undone. The value is then
that of the first import, although the second is the newest standing change of it. The feed's next import takes the undo that wrote
the value for a correction, and keeps and lists a row with a new value that it should write. Nothing is lost, and release 0.3.1 does the same.
The cause is in `FieldChanges::new`, which needs that reading for a revert whose target it does not know.

## The rule that a restore brings back no reverted value

The model's `carries_reverted_value` is the runbook's "A put that carried over the value of a reverted import does not bring that value back"
(F863, in 0.3.1). It replaces one exact expectation with another, and so accepts nothing more.
