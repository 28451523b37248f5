# "Clear screen" opened a shared link's guide

- **Found by:** A model tester of the fixes for F1012 and F1020, which caused it. No release had it.
- **Symptom:** After the renderer had failed once, the reader followed a link in the home record and pressed "Clear screen". The guide of the visit's shared link opened.
- **Cause:** The first history entry kept the key for a reload, a new entry was added above it, and "Clear screen" returned to the first.
- **Fix:** The fragment is removed before any entry is added. A second shared link adds an entry without the page's help, so the entry of a failed link is marked, and a return to it only removes its fragment.
- **Cost:** None.
- **Test:** "clear a link whose renderer has failed, after the reader has opened something else" in `web/test/page-controls.test.ts`.
