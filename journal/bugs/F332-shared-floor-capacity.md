# F332: a shared floor still lowers a busy client's capacity

- **Found by:** A harder run of the script of F225, after its fix.
- **Symptom:** After a burst of 1,500, a Node.js process at 100 lookups a second timed out 611 of 6,000, in one run on a busy host.
- **Cause:** No result may return below the stored floor, and no process can make another wait. Overtaken lookups cost several attempts.
- **Fix:** The exchange of reservations that fixes K8. An overtaken client also exports the lowest version of its lookups in progress,
  because it starts new ones at versions that a faster process has left. A reservation now lapses according to its operation's age.
- **Failed attempt:** Exporting only reservations. The other process was hardly held, probably because they lapsed between polls.
- **Cost:** The quiet process waits for the busy one, for at most 15 s unless that has a reservation. Its sampled latency reached 2.4 s
  during the burst.
- **Test:** `reproductions/clients/node_shared_floor_livelock.py --large-burst`. In one run each on eight idle cores, the busy process
  had 31 timeouts and a median of 4.2 s before, and none and 59 ms after. In CI:
  `floor_sharing::slow_lookups_succeed_beside_a_faster_process`.
