# F1093: nothing reported a forged version

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** All operators served a version above the leader's for 80 s, with no alert, and `tpir status` exited with 0.
- **Cause:** Nothing compared the two versions.
- **Fix:** `TpirVersionForged` compares the relays' and the probe's version with the leader's, and `tpir status --editor-config` exits with 7. The
  runbook's recovery revokes each publisher's `node.key`. Only a leader that can commit counts: replicas that recover from lost disks are behind the
  operators too, and the procedure for a forgery would then lose edits. A new leader that finds a forgery commits nothing, which
  `TpirPublisherHasNoLeader` reports.
- **Cost:** The alert takes two minutes, so that the time between two scrapes causes none.
- **Test:** `prometheus_and_status_report_a_version_that_the_leader_did_not_sign` in `alerts.rs`.
