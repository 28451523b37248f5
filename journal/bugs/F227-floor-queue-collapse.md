# F227: a burst overwhelmed the floor file

- **Found by:** An independent model tester.
- **Symptom:** With a floor file, one Rust client refuses most of a burst of 20,000 lookups.
- **Cause:** Each result queued for the file up to three times. Newer versions overtook it meanwhile, and it repeated without a
  permit.
- **Fix:** All results that wait share the next update, in Node.js too.
- **Cost:** None.
- **Test:** `floor_file::tests::concurrent_callers_share_one_update`, and "serves concurrent callers with one update" in
  `web/test/floor.test.ts`.
