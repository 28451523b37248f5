# F625: `B-VE` listed B+ first

- **Found by:** An independent model tester.
- **Symptom:** The opposite blood group came first, once as exact.
- **Cause:** The `ve` after a sign was compared with its case.
- **Fix:** Signs are found in lowercase text. A publisher does so only in an index of revision 5, because it must find
  the old postings to remove them.
- **Cost:** One automatic relayout.
- **Test:** `crates/core/search/tests/notation.rs`. `upgrade.rs` beside it covers the revision.
