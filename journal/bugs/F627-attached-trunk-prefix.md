# F627: a link dialled the trunk prefix in other notations

- **Found by:** An independent model tester.
- **Symptom:** `(+86)010-12345678` dialled +8601012345678.
- **Cause:** The fix of F570 listed notations.
- **Fix:** A number gets no link if the digit group after its country code starts with a zero, whatever separates them.
- **Test:** `web/test/page-actions.test.ts`.
