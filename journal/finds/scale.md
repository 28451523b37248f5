# Finds at 338c9c1: large tables

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

## 1. A paced import that needs over 10 minutes starves its own requests and exits 3, "the publisher is unavailable", on a healthy cluster
- Kind: refusal, no fault; shown with a lowered, documented pacing setting, not with the defaults (see the last item). Promises: E10 (exit 3 means refused or unreachable), E11, B8 (a full release of the production table). New.
- Steps: set `edits.max_changed_bytes_per_second` so that one request of the import takes about 4 s, and import a release that needs 700 s.
- Expected: exit 0. Got: exit 3 after 600 s of writing: "stopped after 36864 of 46080 edits ... the publisher is unavailable: timed out
  after 600s: the mirrors did not acknowledge the edit within 20s", with over 1,000 replies of status 504. All seven mirrors are current,
  `tpir status` exits 0, and the publisher applies the import's other requests the whole time. The table is left half old and half new.
  The error says that running it again resumes it.
- Cause: the import keeps 40 requests open (`crates/owner/editor/src/import.rs:28`). On a large titled table one request takes over
  0.5 s (1M x 1 KB: about 2 s of planning; a request of 504 deletions rewrites about 23 MB, which is 0.7 s of pacing on any hardware), so the
  queue is longer than `edits.timeout_ms` (20 s, `publisher/src/api/authentication.rs:107`). A request that times out is dropped from the
  queue (`publisher/src/session/queue.rs`, `push_back` and `pop_front`), and its retry goes behind the import's newer requests. Those keep
  the publisher busy for about 20 s, so most of the first 40 requests never reach the front, and `WRITE_TIMEOUT`
  (`cli/src/commands/import.rs:21`) ends the command. Even the 5% re-import of 1M x 1 KB got 84 replies of 504.
- Fix: adapt the number of open requests (halve it at a 504), and start no new request while an older one is being retried; time out
  on lack of progress of the import, not of one request. Or let a retry with the same idempotency key keep its position in the queue.
- Script: `long_import_starves_own_requests.py` (11 to 14 minutes, since the 600 s are fixed). It uses a small table and a lower
  `edits.max_changed_bytes_per_second`. Repeats: 2 of 2, both at 601 s. Control (same rate, `edits.timeout_ms` = 400000): exit 0 after 712 s, no 504.
- With default settings on 1M x 1 KB (six cores), a full release drew over 1,300 replies of 504 in 14 minutes but had not failed when I
  stopped it at 20%. Its requests take uneven times, which probably mixes the queue. So with the defaults I saw the timeouts, not the exit.

## 2. After two bad imports on 2 million records, the runbook's restore of an export fails with "the publisher is unavailable"
- Kind: refusal, plain use, default settings. Promises: O11, B8. New call path; the same key-index cost as `editing` find 12, but it needs no old history.
- Steps: 2,000,000 small untitled records; export; an import changes all of them; a second import deletes 95%; then the runbook's
  `tpir import backup.jsonl --keep-edits-after V --delete-missing --delete-missing-titles --dry-run`.
- Expected: the dry run's counts. Got: exit 3, "the publisher is unavailable: timed out after 30s: the leader ... has not replied".
- Cause (from the code): the first page of `find_later_edits` sets `include_deleted_keys` (`editor/src/import/key_history.rs:21`), so that one request,
  under the 30 s default timeout (`editor/src/api_client.rs:32`), covers every deleted key (`publisher/src/api/history.rs`, `find_later_edits`).
  `find_chunk_ids` (`publisher/src/history/reader.rs`) looks each up in each partition of 65,536 edits: 1.9M x 60 B-tree searches.
  `list_deleted_keys` also decompresses every deleted value on one thread, which at 4 KB a record adds 8 GB.
- Fix: page the deleted keys with a cursor, and skip those that the client sends anyway; merge-scan a partition when there are many keys.
- Script: `restore_after_mass_deletion_times_out.py` (7 to 13 minutes). Repeats: 2 of 2, on eight and ten shared cores. The threshold depends on the
  CPU: the deletion alone, without the first import, also timed out on eight, and passed on ten. Control (1% deleted): exit 0 after 12 s.
