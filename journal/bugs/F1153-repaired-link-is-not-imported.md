# An import skipped a release that repaired a link

- **Found by:** A model tester of the fixes.
- **Symptom:** After a revert, the release that changed `?id=12` to `?id=34` was listed as kept, with exit code 0. Release 0.4.0 wrote it.
- **Cause:** The fix of F1042 caused it. `may_map_to` took any two links with a matching last word, such as `html`, for the same one.
- **Fix:** The stored link must have a form that an option produces: a link to a key with the same last segment, or the absolute form of a relative link. Last words count only if the import maps links.
- **Cost:** An import without link options no longer recognises a link whose URL prefix and key prefix both ended within its last segment. F1160 remains.
- **Test:** `a_repaired_link_makes_a_row_new`.
