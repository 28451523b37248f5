# F39: ratios, signs and separators move in a right-to-left line

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** `1 : 1000` was drawn `1000 : 1`, `,5` as `5,`, and `O⁻` as `⁻O`.
- **Cause:** The pattern listed signs one by one, and ended a value at every colon before a space.
- **Fix:** Every attached symbol belongs to the value, except quotes, clause punctuation and connectors to a right-to-left word. A
  spaced colon between numbers is a ratio unless a label precedes or a unit follows. The patterns use no lookbehind, which Safari
  lacks before 16.4; the one in `phone.ts` is gone too.
- **Cost:** None measured.
- **Test:** `web/test/page-layout.test.ts`.
