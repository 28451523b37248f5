# F935: with a custom store, a lookup stored a version of a retired signing key

- **Found by:** A model tester. The fix of F841 caused it; no release has it.
- **Symptom:** While the application's thread was busy, a lookup raised the floor to a version of a key whose retirement another client had stored. The genuine table was then refused.
- **Cause:** The driver awaited the store's root records after the planner had chosen the version to persist, and did not let the planner check it again.
- **Fix:** The driver awaits them after the decoder step that yields the result, so the next poll discards an untrusted version. A search's second round does not wait for them.
- **Cost:** A result's hold for concurrent lookups starts after that read, not beside it.
- **Test:** "chooses no version to persist before a custom store's records have been read" in `web/test/timing.test.ts`, and `reproductions/clients/custom_store_persists_retired_version.py`.
