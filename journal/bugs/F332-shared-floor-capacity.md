# F332: a shared floor still lowers a busy client's capacity

- **Found by:** A harder run of the script of F225, after its fix.
- **Symptom:** After a burst of 1,500, a Node.js process at 100 lookups a second timed out 611 of 6,000, in one run on a busy host.
- **Cause:** No result may return below the stored floor, and no process can make another wait. Overtaken lookups cost several attempts.
- **Fix:** None yet. Like K8, it needs a lease in the store.
- **Test:** `reproductions/clients/node_shared_floor_livelock.py --large-burst`, which is expected to fail.
