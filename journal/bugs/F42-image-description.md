# F42: an image's description loses its asterisks

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** `2*5 ml` was drawn `25 ml`.
- **Cause:** The parser removes emphasis delimiters from `alt`.
- **Fix:** An image is parsed as `!` and a link. In addition, a paragraph, heading or cell whose rendering has a number that its
  source lacks is shown as source.
- **Cost:** None measured.
- **Test:** `web/test/page-layout.test.ts`, "drops no character between two digits".
