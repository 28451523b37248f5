# F1104: stopped edits raised no alert if editors timed out first

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Thirty edits failed in a minute, and no alert was pending.
- **Cause:** The rule counted replies with status 504, which a client that has left never gets.
- **Fix:** `TpirEditsStopped` fires if too few mirrors reach the leader, or its newest version stays unacknowledged. Neither needs a waiting editor.
- **Cost:** Two gauges.
- **Test:** `prometheus_reports_revoked_mirrors_and_the_stopped_edits_although_no_editor_waits` in `alerts.rs`.
