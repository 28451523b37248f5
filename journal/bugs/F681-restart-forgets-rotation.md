# F681: a restart made a reader forget a stored rotation

- **Found by:** An independent model tester, after the fix of F621. Release 0.3.0 has the case with two processes.
- **Symptom:** A reader had stored both the owner's rotation and documents of the former root key. After a restart it returned a forged record.
- **Cause:** Records were applied in order of serial, which the thief chooses, and one that conflicted was ignored.
- **Fix:** A chain is ignored if another record shows that its root key has been rotated. Two rival rotations are an error.
- **Cost:** A client with two rival rotations in its store needs the current configuration before it starts.
- **The same mistake elsewhere:** [F811](F811-running-client-ignores-stored-records.md).
- **Test:** `root::stored_rival_records_hide_no_stored_rotation`.
