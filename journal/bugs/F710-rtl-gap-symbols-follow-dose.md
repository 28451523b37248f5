# F710: rtl gap symbols follow dose

- **Found by:** An independent model tester.
- **Symptom:** In a detached right-to-left row, the symbols of the tabs before a dose are drawn after it.
- **Cause:** The symbol followed the marker that starts the dose, and so was part of that value.
- **Fix:** The symbol precedes the white space.
- **Test:** `web/test/page-neighbours.test.ts`.
