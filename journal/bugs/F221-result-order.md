# F221: a JavaScript client returned versions out of order

- **Found by:** An independent model tester, at 26cb810.
- **Symptom:** 59 of 3,247 results were below an earlier one while the application's thread was busy.
- **Cause:** Since the fix of F76, a result and the permission to return it arrive on different ports, and only the permissions
  are ordered.
- **Fix:** `ResultReceiver` returns results in the order of their permissions.
- **Cost:** None.
- **Test:** "results return in the order of the network worker's replies" in `web/test/workers.test.ts`.
