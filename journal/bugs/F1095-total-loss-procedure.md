# F1095: the restore after a total loss left every lookup refused

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The runbook's one command made a second table with the same id, and the mirrors waited for their scan servers' former version.
- **Cause:** The runbook said "create a new deployment", but not how.
- **Fix:** The procedure stops every node, and creates new keys and directories. Operators get new keys too, since a new root document lacks the
  former revocations. `table create --from-export` refuses a deployment whose scan servers serve a table. Without that option it does not ask, because
  the replica's first start has its own check, which the fault harness exercises.
- **Cost:** That command waits up to 5 s for unreachable scan servers.
- **Test:** `the_runbook_restores_an_export_after_the_loss_of_every_disk` in `total_loss.rs`.
