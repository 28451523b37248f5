# The browser may translate a guide

- **Found by:** An independent model tester, by reading.
- **Symptom:** With no `translate` attribute, a browser may send the open guide to its translation service. No service was
  contacted to confirm that; the missing attribute was.
- **Cause:** The attribute was missing.
- **Fix:** `translate="no"` on the document, and Chrome's `notranslate` element.
- **Cost:** Readers cannot have the browser translate a guide.
- **Test:** `web/test/page-actions.test.ts`.
