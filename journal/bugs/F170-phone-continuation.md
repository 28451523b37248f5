# F170: a phone link dials a part of a number, or other digits

- **Found by:** An independent model tester, at 4db370b.
- **Symptom:** "555. 123. 4567" dialled 555, and "116 117 10 to midnight" dialled 11611710.
- **Cause:** The pattern listed words and notes that may follow a number, and linked any number after a linked one.
- **Fix:** One rule: punctuation or the end of the line follows, and then neither digits nor capitals. Lists are not continued.
- **Cost:** "Call 020 7946 0123 to book", "116 117 (0-24)" and lists of numbers have no link.
- **Test:** `web/test/page-layout.test.ts`, with the guides of `generated-contexts.ts`, in Chromium and Firefox.
