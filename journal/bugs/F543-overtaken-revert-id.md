# F543: an overtaken revert continues under a second id

## Found by

An independent model tester, in the fix of F450.

## Symptom

Undoing the printed id exits with 2. Nothing is lost.

## Cause

The retry selects its target again, and drops its `revert_id`.

## Fix

The second id is needed: on a key that both imports wrote, `revert:ID` would select the other credential's newer edit. So the reply names
both ids, and the command prints their full names, joined by a comma. `tpir revert` undoes such an id part by part.

Without `--editor`, the next page or retry was refused with "several editors" after a part was written. A running revert now identifies
its import by the chunk of its cursor. Storing every revert as `revert:ID@EDITOR` was rejected, since it changes the ids of release 0.3.0.

## Cost

A command that resumes an interrupted revert after the id became shared prints only the id of its own part.

## Test

`a_revert_keeps_its_target_when_another_editor_begins_to_use_the_id` in `cluster/reverts.rs`, and
`only_a_revert_with_several_ids_gets_their_full_names`. Only the script covers a change of id within one page.
