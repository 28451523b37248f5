# F51: an old leader left a deleted record in the index

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** After a failover during the upgrade from 0.2.0, search listed a deleted record and an old title.
- **Cause:** The first upgraded leader built postings that a publisher of the old release cannot remove.
- **Fix:** A publisher maintains an index in that index's revision. A relayout raises the revision only if every
  replica's status reports it. Pins on an index of revision 0 have the same condition.
- **Cost:** The new postings wait for the last publisher and a relayout. A downgrade after that is not safe.
- **Test:** `crates/owner/publisher/tests/group/index_upgrade.rs` and `crates/core/search/tests/upgrade.rs`. The script
  now also requires the new title, since an index that stays at revision 0 has no hit for its inner word.
