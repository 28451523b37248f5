# A suspended reader went direct

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A reader that was suspended for 17 s connected to the operators when it resumed.
- **Cause:** The relays' half of the timeout counted from the lookup's creation, and so included suspensions and the client's own queue.
- **Fix:** A waiting operation is polled every 250 ms, and the lateness of each poll postpones all of its relay timers. They start at the first poll. See [relay-failover.md](../relay-failover.md).
- **Cost:** A lookup that has spent nearly all of its timeout in the queue times out instead of going direct.
- **Test:** `a_suspended_reader_does_not_blame_its_relay`, `time_in_the_drivers_queue_is_not_charged_to_the_relay`.
