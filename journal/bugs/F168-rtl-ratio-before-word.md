# F168: a ratio is reversed before a word that starts like a unit

- **Found by:** An independent model tester, at 4db370b.
- **Symptom:** "1 : 1000" was drawn "1000 : 1" before the Hebrew "together".
- **Cause:** Units were matched as prefixes.
- **Fix:** Units are whole words. The word lists now decide only whether a colon between spaces is a ratio, and a ratio has the arrow
  of F165. No shape tells "day 1 : 500" from "adrenaline 1 : 500", so deleting the lists would bring back a case of F38.
- **Cost:** With neither a listed label nor a listed unit, the two numbers are drawn from left to right, above an arrow.
- **Test:** `web/test/page-layout.test.ts`, with the guides of `generated-contexts.ts`, in Chromium and Firefox.
