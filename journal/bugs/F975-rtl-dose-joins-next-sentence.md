# F975: a right-to-left drug's dose moved before the next sentence's drug

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-page-and-search.md).
- **Symptom:** After an Arabic drug name, `5 mg. Paracetamol 1000 mg Oral` was drawn as one line.
- **Cause:** The fix of F887 took any capitalised word after the second dose for a drug name, and so joined the sentences.
- **Fix:** That rule also needs a first dose that follows a colon or ends in `amp`, `tab` or `cap`. Any other dot ends the sentence.
- **Cost:** A list with neither, such as `2 supp. Panadol, 1 tab. Aspirin` after a verb, wraps as in F887. Sentences with either
  are still joined: see F895.
- **Test:** `web/test/page-layout.test.ts`.
