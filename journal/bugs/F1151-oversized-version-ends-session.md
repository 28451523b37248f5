# An oversized version ended the leader's session

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** 5,200 puts of 12 MB into 30,000 records of 12 KB gave a version of over 100 MB. Each attempt got 504, and failed the other editors' open
  requests.
- **Cause:** Placement moved nine times the inserted bytes. Only the encoding of the finished version counted them, and its error was no rejection.
- **Fix:** That error now gives the version's largest request 413, which an import and a revert answer by halving, and the others 429.
- **Cost:** Single edits wait for the planning of the discarded version.
- **Test:** `an_oversized_version_rejects_its_largest_request_and_lets_the_others_be_repeated`.
- **Notes:** `reproductions/editing/oversized_version_ends_session.py` runs the whole case. It needs 3 GB of disk, so CI does not.
