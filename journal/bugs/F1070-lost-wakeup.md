# A lookup slept although its view had arrived

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** One of 20 concurrent lookups took 3 s longer.
- **Cause:** The operation compared its downloads at all relays with those of one relay to decide whether an event would wake it.
- **Fix:** It records for each awaited download whether another operation has started it, and polls if so. See [relay-failover.md](../relay-failover.md).
- **Cost:** None.
- **Test:** `lookups_that_share_a_download_all_wake_when_it_ends`.
