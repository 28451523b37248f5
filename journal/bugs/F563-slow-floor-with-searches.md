# F563: F471 remained for searches

- **Found by:** An independent model tester.
- **Symptom:** With an fsync of 400 ms, one process with 10 lookups and 5 searches a second refused 761 of 1,800.
- **Cause:** Only lookups kept a version. Each search took the newest, and so needed an update of its own.
- **Fix:** None yet.
- **Test:** `reproductions/clients/slow_floor_disk_with_searches.py`.
