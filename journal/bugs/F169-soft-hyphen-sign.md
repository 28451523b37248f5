# F169: a soft hyphen vanishes unless it touches a digit

- **Found by:** An independent model tester, at 4db370b.
- **Symptom:** "O-" was drawn "O", and "1 - 2" as "1 2".
- **Cause:** The fix of F129 listed where to draw it.
- **Fix:** It is drawn everywhere but between two letters.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`, with the guides of `generated-contexts.ts`, in Chromium and Firefox.
