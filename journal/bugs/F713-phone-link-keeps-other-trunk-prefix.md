# F713: phone link keeps other trunk prefix

- **Found by:** An independent model tester.
- **Symptom:** A phone link dials the trunk prefix of `+7 (8)`, or joins `15-18-112`.
- **Cause:** Only 0 was a trunk prefix, and only two groups of three digits were several numbers.
- **Fix:** No link is made for one digit in brackets after a country code, or for two or three short groups without a
  prefix.
- **Test:** `web/test/page-actions.test.ts`.
