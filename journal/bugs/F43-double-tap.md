# F43: a double tap opens the next hit

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** The second tap on "Warfarin 1 mg" opened "Warfarin 10 mg".
- **Cause:** The shorter status moved the list, and opening a hit did not block the pointer.
- **Fix:** The status keeps its height while there are hits. Opening a hit, and any growth of the messages, block the pointer.
- **Cost:** Taps are ignored for 600 ms after either.
- **Test:** `web/test/page-actions.test.ts`.
