# F491: a stray space selected another value

- **Found by:** A model tester's lead.
- **Symptom:** "lorazepam 0. 5 mg" listed 5 mg first, and "blood O - donor" listed O+.
- **Cause:** A space ended a number, and made a sign a dash.
- **Fix:** Two numbers that would be one without their spaces also match that number, approximately. A title with only
  one of them has another number. A detached sign after a blood group or a receptor contradicts the opposite sign, but
  is not required.
- **Cost:** "HER2 - treatment" is approximate for "HER2+ treatment".
- **Test:** `crates/core/search/tests/literal_matches.rs`.
