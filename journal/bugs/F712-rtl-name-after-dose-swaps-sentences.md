# F712: rtl name after dose swaps sentences

- **Found by:** An independent model tester.
- **Symptom:** A Latin phrase that spans two right-to-left sentences has each drug beside the other sentence.
- **Cause:** Only a phrase with several numbers got its own line.
- **Fix:** So does one with punctuation, or with a name after a number.
- **Test:** `web/test/page-neighbours.test.ts`.
