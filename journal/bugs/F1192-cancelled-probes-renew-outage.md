# A browser stayed direct after an outage of the relays

- **Found by:** A model tester of the fixes. Commit e0d71b01, which cancels probes before work on the key, caused it.
- **Symptom:** With a lookup every 0.5 s, Chromium sent 151 direct queries and no relayed one from 5 to 20 s after the relays were ready.
- **Cause:** Sending the probes renewed the outage, and only a reply ended it. The direct lookup verified first, and the driver cancelled every probe.
- **Fix:** The cancellation of a request that was sent after the outage was recorded ends the outage. It does so before the work on the key starts, so its time does not depend on the key.
- **Rejected:** Undoing only the latest renewal. A lookup within 150 ms of a cancelled probe sends none, and would have renewed the outage again.
- **Cost:** While all relays are paused, a browser skips them for 1 to 2 s at a time, and then waits 3 s for them again.
- **Test:** `cancelled_probes_do_not_renew_an_outage`.
