# F277: a minus sign before a Chinese or Korean word was lost

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "O-型血" lists "O+型血" first, as an exact match.
- **Cause:** A dash before any letter was a hyphen.
- **Fix:** After a blood group or a receptor, it is a sign before a script without spaces, and between two receptors.
- **Cost:** "B-형" is approximate for "B형".
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
