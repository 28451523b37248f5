# The rebuild of an index of 0.3.1 drops slow operators

- **Found by:** A model tester of the fixes.
- **Symptom:** The rebuild switched without two operators that were downloading it. Stopping a third then stopped lookups and edits. Release 0.4.0 kept waiting.
- **Cause:** The change that lets the leader index deferred records with operators down caused it. `request_rebuild` set `allow_missing_operators` once the
  distribution had lasted 15 s longer than the build, even while a download progressed.
- **Fix:** That rule is removed. Only a mirror without a receipt for 20 s lets the rebuild omit operators.
- **Cost:** The rebuild again waits for a scan server that is down beside a running mirror, as in 0.4.0 (F1055).
- **Test:** `reproductions/faults/index_rebuild_drops_slow_operators.py`.
- **Notes:** Removing the rule alone did not pass the script, because a single poll without a receipt also counted as a mirror that is down.
