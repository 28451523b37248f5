# F623: a Latin list that starts with a digit was split

- **Found by:** An independent model tester.
- **Symptom:** `5% Dextrose - 500 ml, Insulin - 10 units` had 500 ml beside Insulin.
- **Cause:** Since F561, Latin text had to start with a letter.
- **Fix:** That of F569.
- **Test:** `web/test/page-neighbours.test.ts`.
