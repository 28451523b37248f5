# F562: F471 remains for processes that share a floor

- **Found by:** An independent model tester.
- **Symptom:** With an fsync of 400 ms, two processes at 10 lookups a second each refused 212 of 1,800. With separate floors, none.
- **Probable cause:** Each process keeps a version of its own, and raises the floor past the other's.
- **Fix:** None yet. The processes would have to agree on the version that they keep.
- **Test:** `reproductions/clients/slow_shared_floor_times_out_lookups.py`, which is expected to fail.
