# F951: a long batch counts as a hung disk

- **Found by:** An independent model tester, in the fix of F822. See the [report](../finds/fourteenth-storage.md).
- **Symptom:** A replica that applied a backlog with reads of 15 ms reported a stalled disk, and was not ready for 19 s.
- **Cause:** The timeout of one write, 15 s, covered the reads of up to 64 versions.
- **Fix:** A commit takes no further version after 4 s.
- **Cost:** Three more fsyncs for each 4 s of such a backlog.
- **Test:** `reproductions/storage/long_batch_counts_as_hung_disk.py`. CI has none, since the limit is a duration.
