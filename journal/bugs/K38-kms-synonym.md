# K38: "10 kms" listed Suicide

- **Found by:** It was known from earlier work on the project.
- **Symptom:** With the starter rules, "walk 5 kms a day" listed Suicide first.
- **Cause:** "kms" is both slang for suicide and a unit.
- **Fix:** No phrase starts at the unit of a number. Longer starter phrases, such as "how many kms", mean kilometres.
- **Cost:** "kms" directly after a number is never the crisis phrase.
- **Test:** `phrase_needs_its_sign_and_is_no_unit` in `crates/core/search/tests/phrases.rs`.
