# F624: two doses without a comma swapped their labels

- **Found by:** An independent model tester.
- **Symptom:** "Children 5 ml / 10 ml for adults" in Hebrew had 10 ml beside "children".
- **Cause:** The two doses were one left-to-right value.
- **Fix:** That of F569: a value with a number after a unit gets a line of its own. The text has the shape of the ratio
  `120 mg / 5 ml`, which must not be reversed.
- **Script:** The tester's version failed on any left-to-right drawing of the two doses. It now fails if 10 ml is beside
  "children", which is the reported harm.
- **Test:** `web/test/page-neighbours.test.ts`.
