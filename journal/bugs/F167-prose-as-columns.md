# F167: prose is drawn as columns in a tiny font

- **Found by:** An independent model tester, at 4db370b.
- **Symptom:** Two lines with doubled spaces had a font of 2 to 5 px on a phone, and lost their Markdown.
- **Cause:** One gap in each of two lines made columns, and the font shrank until the longest line fitted.
- **Fix:** Lines that are no table and have no gap wider than two spaces are Markdown. Aligned source is a grid whose cells wrap
  within their own tracks, with a font of at least 11 px, so a wrong guess stays readable.
- **Cost:** Prose with tabs or wider gaps in consecutive lines still shows its Markdown as source. Aligned source scrolls if even
  its longest words do not fit.
- **Test:** `web/test/page-layout.test.ts`, with the guides of `generated-contexts.ts`, in Chromium and Firefox.
