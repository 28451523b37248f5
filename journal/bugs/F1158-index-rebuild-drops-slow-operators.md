# The rebuild of an index of 0.3.1 drops slow operators

- **Found by:** A model tester of the fixes.
- **Symptom:** The rebuild switched without two operators that were downloading it. Stopping a third then stopped lookups and edits. Release 0.4.0 kept waiting.
- **Cause:** The change that lets the leader index deferred records with operators down caused it. `request_rebuild` sets `allow_missing_operators` once the
  distribution has lasted 15 s longer than the build, even while a download progresses.
- **Fix:** None has been tried. The bug is open.
- **Test:** `reproductions/faults/index_rebuild_drops_slow_operators.py`.
