# F570: phone link keeps trunk prefix

- **Found by:** An independent model tester.
- **Symptom:** A phone link dials the zero of `+49 (030)`, or the asterisk that ends a long emphasis.
- **Cause:** Only `(0)` counted as a trunk prefix, and only 40 characters were searched for open emphasis.
- **Fix:** Neither is linked. Italian numbers with a country code and a separate area code thus have no link.
- **Test:** `web/test/page-actions.test.ts`.
