# F1390: low goodput when 28 overloaded scan servers share one core

- **Found by:** The fault campaign, direct seed 46, at commit 483c720a with 6% stolen.
- **Symptom:** 90 new readers were answered during the flash crowd, where 120 are required. It is the remainder of [F501](F501-goodput-on-a-shared-core.md).
- **Experiment:** We suspected the scan's new priority, or the client's earlier refusals. The episode ran three times for each pair of builds. With the servers of a8604e37 it failed in 3 of 6 runs, with either client, at 58 to 109 answers.
  With those of 483c720a it failed in 0 of 6. Neither change caused it.
- **Cause:** Unknown.
- **Test:** `reproductions/faults/harness_schedule_fails.py sharded-overload`, which is expected to fail in some of its attempts.
