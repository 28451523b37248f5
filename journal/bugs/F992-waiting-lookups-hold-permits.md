# F992: a browser's lookup times out behind hundreds that only wait (open)

- **Found by:** An independent model tester, in the fix of F845. See the [report](../finds/fifteenth-clients.md).
- **Symptom:** Behind 200 lookups that wait for `minVersion`, a lookup with a timeout of 5 s is refused.
- **Cause:** Each keeps one of 32 start permits for 1 s.
- **Fix:** Not tried; the driver cannot tell a backoff from a wait for replies. The fix of F845 stays, because without it a plain burst of
  1,000 lookups got almost no answer.
- **Test:** `reproductions/page/waiting_lookups_time_out_browser_lookup.mjs`, as an expected failure.
