# F889: a new client missed a pin of 0.3.0 with a negative dose

- **Found by:** An independent model tester.
- **Symptom:** The pin `-5 mg taper` did not match its own phrase during the upgrade.
- **Cause:** The fix of F741 erased the minus of a dose, which 0.3.0 stores in a phrase.
- **Fix:** Publishers and clients keep that minus in phrases, as 0.3.0 does.
- **Cost:** Such a pin needs its minus typed. Clients of 0.3.0 can still miss the pins `T值-2.5` and `身長-2SD` of a newer
  publisher, since they read no sign there.
- **Test:** `crates/core/search/tests/upgrade.rs`.
