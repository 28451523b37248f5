# F561: rtl doses swap groups

- **Found by:** An independent model tester.
- **Symptom:** In a right-to-left line, `5 cc, 10 cc` is drawn as one Latin text, so each dose stands beside the other
  label.
- **Cause:** The fix of F423 took any unlisted unit for a word.
- **Fix:** Latin text starts at a name, or at a quantity that a dash joins to one. A quantity after another and before a
  right-to-left word stays outside it.
- **Test:** `web/test/page-layout.test.ts`.
