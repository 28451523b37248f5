# A put without a format read its key's whole history

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After 30,000 edits of a key, such a put took 0.25 to 0.5 s. Beside 20 of them, any other put took 2.7 to 4.2 s.
- **Cause:** The search for a former value has no bound, and used the threads of single edits.
- **Fix:** Partial. A read of over 256 chunks counts as a long read, and runs in the bulk pool. The other put then took 0.08 s, and the put itself 0.9 s, in one
  run on three busy cores.
- **Cost:** Such a put waits behind bulk work.
- **Test:** `reproductions/editing/full_put_reads_key_history.py`, which is expected to fail. In one run on two busy cores, the median put took 0.595 s,
  and 0.038 s with a format.
- **Notes:** A bound on the search would return an older value under the wrong format. A fix needs an index of value hashes.
