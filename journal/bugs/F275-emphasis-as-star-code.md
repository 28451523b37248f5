# F275: the end of a bold label was dialled

- **Found by:** An independent model tester.
- **Symptom:** "**Phone:**1-800-222-1222" dials *18002221222.
- **Cause:** The fix of F126 took any asterisk before digits for the star of a code.
- **Fix:** A star must follow white space.
- **Cost:** None.
- **Test:** `web/test/page-actions.test.ts`.
