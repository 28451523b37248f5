# A direct reader stayed at stalled replicas

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A quarter of the readers that needed a new version were refused, although each operator had a current replica.
- **Cause:** An endpoint counted as lagging only if the current endpoints of three operators had the version.
- **Fix:** An endpoint that reports a stalled feed and lacks the needed version counts as lagging too.
- **Cost:** While all publishers are down, a lookup that waits for a future version visits further replicas.
- **Test:** `reader_leaves_stalled_replicas_that_lack_its_floor_although_it_knows_no_current_one`.
