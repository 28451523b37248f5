# Single edits kept an import from writing anything

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With 8.3 edits a second among its 2,000 keys, an import failed after 100 rejections.
- **Cause:** One edit during the planning of a request fails all of it, and the editor sent the same size again.
- **Fix:** A request that is overtaken again after its keys were checked is halved. The same import wrote its 1,944 unedited records in 13 s.
- **Cost:** Smaller requests rewrite more of the search index in total.
- **Test:** `an_import_is_written_although_single_edits_of_its_keys_never_pause`.
- **Notes:** Skipping the edited keys in the sequencer, as for a revert, was not built: the reply to a repeated request could not name them.
