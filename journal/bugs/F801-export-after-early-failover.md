# F801: no export after a failover in a new group's first half second

Open. No fix was tried.

- **Found by:** A model developer, as an occasional failure of F149's script on a busy host.
- **Symptom:** With three mirrors down, the new leader logs an `Unverified` history and refuses exports. Edits need five mirrors anyway.
- **Cause:** From the code: a follower completes its high-water mark when it next polls the leader, every 0.5 s, but is ready before that.
  Until then the group looks like one that has lost most of its disks, whose export F322 refuses.
- **Next:** Complete a follower's mark before the first edit is acknowledged.
- **Test:** `operations/export_refused_after_early_failover.py` showed it in one of eight runs. F149's script now waits for the marks.
