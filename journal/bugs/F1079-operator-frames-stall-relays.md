# F1079: one operator's frames stalled every relay

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** An operator that wrote forged root documents or heartbeats to 64 links without a pause made lookups time out.
- **Cause:** The relay handled every frame on the readers' threads, at any rate.
- **Fix:** Each operator has a budget of estimated CPU time for connections and for frames that answer no request (`work_budget.rs`). Beyond it, the
  relay pauses reading. Closing the link was rejected: an honest operator's burst after a pause of the relay would close healthy links, whose
  reconnections cost more.
- **Cost:** One mutex for each such frame. The memory of incomplete frames is still bounded only for each link, at 13 MiB.
- **Test:** `a_relay_reads_an_operators_flood_of_frames_slowly_and_serves_lookups` in `relay_links.rs`.
