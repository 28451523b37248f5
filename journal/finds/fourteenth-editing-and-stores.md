# Finds at 5afebc6: reverts, restores, row width and the clients' stores

By an independent model tester, on the unchanged programs with default settings. Scripts are under `reproductions/`. "Fix" is a suggestion.

## F932. The changelog's new step for reverts still cancels a correct import
- Kind: loss. Promises: B9, E20. F862 is incomplete. No fault is needed. Likely for small imports whose records a later import has overwritten.
- Steps: under 0.3.0, import release-17, revert it, and import the corrected "250 mg" with the same id. Release-18 overwrites that record.
  Upgrade. The dry run reports `0 reverted`, so repeat the revert. Later, revert release-18.
- Got: exit 0, and readers get the "500 mg" from before release-17. The history still has "250 mg".
- Variant: the revert was undone under 0.3.0. The former step said "unless you undid it"; the new one relies on the dry run alone.
- Repeats: 2 of 2 for each. Controls (the step is left out): 0 of 2.
- Cause: `0 reverted` also holds if every record was edited later. The repetition then marks the correct import as reverted.
- Fix: accept `--before-version` with an import's id, name it in the step, and exclude undone reverts again.
- Script: `editing/upgrade_step_repeats_obsolete_revert.py` (10 s; also `--undo`).

## F931. A revert that a credential with prefixes has undone still counts as interrupted
- Kind: a bad import stays; refusal. Promises: E20, O11. **New in 3360209.** After an upgrade, no fault is needed.
- Steps: `en`, with the prefix `en/`, imports "500 mg" in week-1 and "5000 mg" in week-2. It reverts week-1 by mistake and undoes that.
  That revert was interrupted, or release 0.3.0 ran it. Admin reverts week-2, or restores an export from before it.
- Got: the revert keeps and lists "5000 mg". The restore exits with 2, and advises undoing the revert, which is already undone, or reverting the correct week-1.
- If week-2 follows the undo, only the restore fails.
- Repeats: 7 of 7. Controls (no prefix): 0 of 2. Neither afa598e nor 0.3.0 has it.
- Cause: `is_undone_by` in `list_partial_reverts` (history/unmarked.rs) accepts only an undo without prefixes.
- Fix: accept an undo whose prefixes include those of the revert, or subtract them key by key.
- Script: `editing/undone_scoped_revert_stays_partial.py` (10 s; also `--restore` and `--upgrade`).

## F935. With a custom store, a lookup stores a version of a retired signing key
- Kind: lasting refusal. Promises: L3; "Its result still follows the stored document". **New in 6a51783.** It needs a stolen key, and operators that serve its versions.
- Steps: two clients share a custom `floorStore`, and one stores a retirement. The operators serve higher versions of the retired key.
  The other client calls `get`, and the application's thread is busy for 500 ms. The genuine deployment returns.
- Got: the result is withheld, but the stored floor rises from 203 to 405. A new client of the store then gets `no_common_version` from the genuine table at 303.
- Repeats: 3 of 3. Control (an idle thread): 0 of 2. The npm package of the parent commit, with the current WebAssembly module: 0 of 2.
- Cause: in `#runPlanner` (lookup-driver.ts), `persistFloor(step.version)` follows `await refresh` without a check that the version is still trusted.
- Fix: await `refresh` before the poll that yields `persistFloor`, for example after the decoder step.
- Script: `clients/custom_store_persists_retired_version.py` (50 s).

## F936. One lookup by root makes another user's floor unusable
- Kind: lasting refusal. Promise: C13. **New in b979178.** Plausible: an administrator checks the upgrade with `sudo tpir get` before the service restarts.
- Steps: a user has a floor of 0.3.0. Root runs the new `tpir get` with that configuration first.
- Got: each lookup of the user exits with 3 and "Permission denied". The message names the floor file, which the user can read and replace.
- Repeats: 3 of 3. Control (root runs 0.3.0): 0 of 2. afa598e does not have it.
- Cause: root creates `<floor_file>.locks` with mode 755, so the user cannot create its file there. Formerly the existing `.lock` file sufficed.
  By the code, a file of root's in the user's `.locks` is never removed either, and refuses a later process with that id.
- Fix: give the directory and its files the owner and permissions of the floor's directory, and name the failing path in the error.
- Script: `clients/root_lookup_blocks_floor_owner.py` (10 s; needs root).

## F933. A restore brings back a reverted value that another revert had written again
- Kind: wrong. Promises: O11; "A put that carried over the value of a reverted import does not bring that value back". F863 is incomplete. No fault is needed, but it is unlikely.
- Steps: export. Week-1 adds "5000 mg", and week-2 changes it and is reverted. A put changes only the title. Revert week-1, import "500 mg", and restore.
- Got: exit 0, and readers get "5000 mg".
- Repeats: 3 of 3. Control (no week-2): 0 of 1. afa598e and 0.3.0 have it too.
- Cause: `read_standing_edits` (import/restore.rs) takes the revert of week-2 for the author of the carried value.
- Fix: follow a revert's value back to the edit that first wrote it.
- Script: `editing/restore_repeats_value_written_by_revert.py` (5 s).

## The changed checks
| Check | Verdict |
|---|---|
| F862's script | Weaker. Both variants pass on afa598e. It skips a revert whose dry run fails, and makes no later revert, so it misses F932 |
| F866's script | Weaker. It deletes the setting itself and passes on afa598e. Nothing checks the changelog, which is the whole fix |
| `edit_model.rs` | As strict, by reading: the change states the new documented rule. Its credentials have no prefixes, so it cannot find F931 |

## Tried without a find
- One floor for 45 s at 10 edits a second: new and 0.3.0 commands, commands in other PID namespaces, two Python and two Node.js clients, and 336 kills.
  In 1,325 results, no version decreased within a store, and the floor file never did. Two Python operations timed out, on a very busy host and beside 0.3.0.
- Copying and pickling Python's results and options, and two kinds of error in all six pickle protocols.
- One credential completes another's interrupted revert, and both are undone, the newest first: all 3,001 records returned.
- About 800 puts of 3,900 to 4,060 bytes into fixed rows of 4,096 bytes, in 12 tables of 20,000 small records. None was refused.
- Limits: no node faults, no browser, no history expiry, and no publishers of two releases together.

## Leads
- F664: in 2 of 3 tables, one of the first four such puts through the API widened the rows to 4,608 bytes. In the third, 60 puts raised 1,152 rows to 3,072.
  Nine tables with `tpir put` kept their width. docs/editing.md allows the widening; the changelog does not mention it.

From the code:
- A revert by a credential with prefixes omits the marker of a record whose rank it may not restore. It now counts as partial, and repeating it cannot complete it.
- The changelog's step does not name the credential. A repetition by another one is now a second revert, which must be undone separately.
- All Node.js clients of a process share one synchronous storage worker, so one hung floor directory would refuse the clients of other floors.
- With a custom store, every operation that starts while the thread is busy may send shares to a removed operator. docs/browser.md says one.
