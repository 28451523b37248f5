# Finds at 338c9c1: files, public bug reports and libraries

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

Every script imports `local_cluster.py`, and uses at most 100 ports from BASE_PORT. Worst first: 3, 4, 1, 5, 9, 8, 6, 2, 7, 12, 11, 10.

## 1. A CSV row with more fields than the header is imported with shifted cells, at exit 0
- Kind: wrong. Promises: E11, E15, B9. New (K1 is about stray quotes and headerless files).
- Steps: `tpir import` of `key,title,value,keywords` with the row `paracetamol,Paracetamol,Take at most 4,000 mg a day.,`
  (an unquoted comma, and an empty last column, as in most rows of a hand-edited file or one written with `",".join`).
- Expected: "line 3: the row has 5 fields, but the header has 4", as when the last cell is not empty. Got: exit 0, no warning;
  `tpir get paracetamol` returns the verified value `Take at most 4`. `diabetes-2,Diabetes, type 2,Check your blood sugar.,` gives ` type 2`.
  If the last column is unmapped (`notes`), the rest of the text is dropped altogether. `table create` shares the code.
- Repeats: 3 of 3. Control (cells quoted): passes.
- Cause: crates/owner/editor/src/table_file/delimited.rs:57-63 accepts any surplus of empty cells (`cells.len() >= names.len() &&
  last_used_index < names.len()`), meant for trailing delimiters.
- Public test files: of 99 files of the Pollock CSV benchmark with one surplus delimiter in a row, 77 are accepted with a shifted record (33 of them under a wrong key).
  3 of its 8 files with a delimiter missing from the header are accepted with all 83 records changed.
- Fix: require the raw width of the header line in every row. If all rows are wider by the same empty cells, refuse and name an option that accepts it.
- Script: import_surplus_cell_shift.py

## 2. With `--field-names`, a semicolon or tab file is split at its commas, at exit 0
- Kind: wrong. Promises: E15, E16. New (K1 has the headerless file *without* `--field-names`; this is the option that the refusal recommends).
- Steps: `tpir import doses.csv --field-names key,value`, rows `paracetamol;0,5 g` (a spreadsheet with a decimal comma). Likewise a
  tab-delimited `.txt` whose values have one comma each.
- Expected: key `paracetamol`, or a refusal that names `--delimiter`. Got: exit 0; key `paracetamol;0`, value `5 g`; the lookup of
  `paracetamol` is a verified absence. It needs the same number of commas in every row, else it is refused with a field count.
- Repeats: 3 of 3. Control (a header row instead): passes.
- Cause: header.rs:13 and 244-247 (`select_dialect`): the delimiter is the most frequent one of the first *data* row, and a comma wins a tie.
- Fix: with `--field-names`, try each delimiter on the sampled rows; refuse, naming `--delimiter`, if more than one gives the stated width.
- Script: import_field_names_delimiter.py

## 3. On a table over about 100 MiB, every import or export with a prefix (option or credential) fails
- Kind: refusal, in plain use with no fault. Promises: E12, E25, E17, E11. New.
- Steps: `cluster up --synthetic 120000x1024`; `tpir import es.csv --prefix es/` with one row. Or `editor add es --prefix es/`, then
  `import` or `export` with that credential.
- Expected: 1 added. Got, at once and every time: exit 3, `the publisher is unavailable: the stream stopped after 0 records: connection
  error detected: detected excessive load generating behavior (b"too_many_data_frames")`. `export --prefix` with 10 matching keys fails,
  and with 111 works. By calculation, with N MiB of rows a prefix needs about N/2 x ln(N/100) keys (5,000 at 3 GB), and a new feed has
  none, so at the target's sizes no new feed can make its first import. Without any prefix: after `POST /v1/reserve` of 160 MB on a small table (which a large
  import also sends first), plain `tpir export` and `tpir import` fail in the same way (1 of 1).
- Repeats: 3 of 3 script runs, 4 of 4 commands in each. Control (40,000 records): passes.
- Cause: crates/owner/publisher/src/api/scans.rs:127 sends a body chunk for each MiB of rows even if it is empty. hyper 1.13 writes an empty
  DATA frame for it, and h2 0.4.21 closes a connection after 100 (`MAX_RECV_EMPTY_DATA_FRAMES`, documented at `Builder::data_frame_budget`).
- Fix: send no empty chunk (and drop empty chunks in `TrackedBody`, for every route). Test a listing over more than 100 chunks without a match.
- Script: prefix_listing_empty_data_frames.py

## 4. Restoring one publisher from a backup made before a recovery puts the two healthy ones into a crash loop; edits stop
- Kind: crash, hang. Promises: R4, R6, O10; runbook "Restoring files from a backup is also safe". New (K5 needs an unreachable leader or
  a second lost disk; here every other replica is reachable or stopped).
- Steps: back up a replica's data directory. Lose all publisher disks and recover from the mirrors as the runbook says (deleting each
  `raft.redb` for "Change the publisher group" resets the log in the same way). Make 80 edits. Restore the backup on one replica, for
  example to get the history back.
- Expected: it copies what it lacks. Got: it becomes the leader, and both healthy replicas exit with `Raft stopped: ... appended entry
  T3-N1.16; expected index 85`, again at every restart (4 of 4). No edit is acknowledged. In one run with the other two left running, the
  group instead had no leader for 4 minutes, with `is_ready: true` on all three, and went into the crash loop after a restart. Lookups continue.
- Repeats: 3 of 3 with the script (all three restarted), and 1 of 1 by hand. Control (the same restore without the earlier recovery): passes.
- Cause: a recovered group starts again at term 0, index 0 (raft/member.rs:227 `create_first_entry`), and nothing identifies the
  incarnation: `Member::open` (member.rs:51) checks only `replica_count`. The old log has the higher term, so the vote bound even makes it the
  only electable one. openraft assumes that committed entries are never contradicted (see its assertions in `install_full_snapshot`).
- Also with no empty disk (1 of 1 by hand): restore all three from an older backup, make 80 edits, then restore one from a newer backup. The same crash loop follows.
- Fix: at the start, also exchange the newest committed table version in `VoteBound`. A replica whose log id is higher than a peer's, but whose log ends at a lower
  table version than that peer has committed, belongs to an abandoned timeline: it discards raft.redb and keeps its history. An id for each fresh group alone would miss the second case.
- Script: raft_old_incarnation_stall.py

## 5. The same restore erases the history of acknowledged edits on all replicas
- Kind: loss (history, not records). Promises: E18, R6. New; the same root as 4.
- Steps: as in 4, with fewer edits after the recovery than before it; the replicas are killed, one is restored, all start.
- Got: edits work and nothing exits, but `tpir history` has 0 of the 6 edits acknowledged after the recovery; it had all 6 before the restore. If the
  other two keep running, both abort in openraft (`raft_core.rs:2847`, unwrap on None) in 3 of 5 runs, with the same loss.
- Repeats: 4 of 4. Control: passes.
- Cause and fix: as in 4. The old leader truncates committed entries, and history.redb is only fsynced at a checkpoint (history/store.rs:74).
- Script: raft_old_incarnation_history_loss.py

## 6. `tpir import` livelocks on a slow uplink
- Kind: hang, refusal. Promises: C22 ("slow links work"), E10, E11. New.
- Steps: import a 60 MB file through a lossless 2 Mbit/s proxy (82 MB of requests, since values travel as Base64: 330 s of the link).
- Got: 150 MB uploaded, 3,141 of 20,000 rows written, exit 3 after 600 s: `this replica cannot serve the request: data was not received within the
  designated timeout`. A 15 MB file completes with 1.4 times the needed traffic. At 10 Mbit/s the 60 MB file completes, with 1.1 times.
- Repeats: 3 of 3 with the script's 21 MB file (20 to 1,067 of 7,000 rows after 37 to 41 MB), 1 of 1 with 60 MB, and 1 of 1 with kernel shaping (tbf) instead of the proxy's limiter. Control (100 Mbit/s through the same proxy): passes.
- Cause: 40 concurrent requests of about 1 MiB on one connection (editor/src/import.rs:28); h2 serves the streams in turn, and the server's 10 s read timeout
  is per stream (server-runtime/src/connection.rs:168), so waiting streams are dropped with their partial bodies and start again.
- Fix: time out a body only if its connection has received nothing; and upload at most a few bodies at once (keep 40 awaiting acknowledgment).
- Script: import_slow_uplink_livelock.py

## 7. Four seconds of a wrong clock on one follower remove its history for good; as leader it refuses a revert of a new import
- Kind: broken promise (loss on one replica, never repaired). Promises: E19, E20, R6. New.
- Steps: import `release-17`; 40 puts; run one follower for 4 s with its clock 100 days ahead (faketime), restart it with the correct clock;
  later it becomes the leader. The other two have the whole history.
- Got: `tpir history dose`: "no edit", with a gap; `tpir revert release-17`: exit 2, "the history has no import with the id release-17". The replica is ready.
- Repeats: 3 of 3. Control (no offset): the revert works.
- Cause: history/expiry.rs:44 expires by the local wall clock, outside the Raft log; backfill.rs:101 never copies below `expired_request_count`.
- Fix: expire by the time in committed batches (the median of recent ones), or let the backfill copy batches that are unexpired by the current clock.
- Script: history_expiry_clock_step.py

## 8. A leader whose disk hangs never hands over if its log is on that disk; edits stop
- Kind: hang. Promises: R5, R4. New.
- Steps: standard error is a file on the data disk, as with `cluster up` or `2>> node.log`. Delay the leader's writes and syncs under its node directory
  (strace). Under the systemd units it needs a journald that has stopped reading, and a full socket buffer.
- Expected: a transfer within 5 s. Got: no edit for the 70 s observed; the followers stay in term 1; puts end with "it may have been applied".
- Repeats: 3 of 3. Control (the same hang without node.log): the put succeeds in term 2.
- Cause: logging is synchronous (server-runtime/src/logging.rs:18), and leader/connectivity.rs:36 logs "the disk hangs" before `transfer_leader`.
  That task blocks, while openraft's tasks keep sending heartbeats. With no disk fault, a replica whose standard error is a full pipe wins an election and blocks at
  "leading the Raft group" (sequencer.rs:49); the group then accepts no edit (1 of 1 by hand, 45 s observed).
- Fix: write logs from one thread through a bounded queue that drops lines.
- Script: leader_blocked_log_write.py

## 9. One legal edit request stops all edits if the publishers' uplinks have 40 Mbit/s
- Kind: hang. Promises: R4, E8. New.
- Steps: 10,000 records of 9,000 bytes; each publisher reaches the others through a lossless 40 Mbit/s proxy; one `POST /v1/edits` deletes them (90 MB replaced,
  under the 96 MiB limit). By calculation, five replicas need only an uplink under about 100 Mbit/s.
- Expected: applied in about 40 s, or refused. Got: 504, then no put is acknowledged for the 140 s observed. The leader has by then sent 692 MB, and stays the leader.
- Repeats: 2 of 2, and 1 of 1 with kernel shaping (tbf) instead of the proxy's limiter. Control (the same deletions in ten requests, same links): passes, with 210 MB.
- Cause: raft/network.rs:33 and 64: every append has 30 s, whatever its size. Both transfers are cancelled just before they end and start again, without limit.
- Fix: time out an append only when it makes no progress (the transport's keep-alive already detects a dead peer), or add time by size. The same holds for the
  fixed 20 s of a replica's `fetch_versions` and the 60 s of the history backfill (not tried).
- Script: raft_append_timeout_livelock.py

## 10. SIGHUP installs an expired public certificate over a valid one
- Kind: broken promise (minor). Promise: O6. New.
- Steps: put an expired certificate and its key in `public_identity`; SIGHUP. Got: every browser handshake with that server fails with "certificate has expired".
- Repeats: 2 of 2. Control (a valid certificate): passes.
- Cause: server-runtime/src/certificates.rs:73 only parses the certificate; `node.identity` has its validity checked.
- Fix: refuse a leaf outside its validity period.
- Script: reload_expired_public_certificate.py

## 11. A table of very compressible large values cannot be exported, and each attempt takes 4 GB on the leader
- Kind: refusal (legal but unusual content). Promises: E17, E8, C21. New.
- Steps: 1,100 values of 1 MiB that are mostly padding; `tpir export`. Got: exit 3, "the stream stopped after 0 records: ... unexpected internal error"; the leader
  peaks at 4.2 GB. 3,000 padded values of 64 KiB export, with a peak of 1 GB.
- Repeats: 3 of 3. Control (300 values): passes.
- Cause: api/scans.rs:144 (`scan_records`) sizes a chunk by its compressed rows and decodes them all into one buffer, which then exceeds `max_buffer_mib`.
- Fix: end a chunk at a number of decoded bytes.
- Script: export_unbounded_chunk.py

## 12. An export does not end if the leader's disk hangs during the stream
- Kind: hang (minor). Promise: E10 (exit 3 if unreachable), with R5. New.
- Steps: start `tpir export`; delay the leader's reads and writes in its data directory (strace). Another replica takes over and accepts edits.
- Got: the export still waits, with no message, after 140 s. A scheduled backup would wait as long as the disk does. `tpir import` reads the same kind of stream.
- Repeats: 2 of 2. Control (no delay): exit 0.
- Cause: editor/src/api_client/record_stream.rs:56 has no timeout, and the former leader still answers pings. `send_lines` (api/scans.rs) ignores the end of the session.
- Fix: a timeout on the wait for a line, with a periodic blank line from the server (which also replaces the empty chunks of find 3).
- Script: export_stream_without_timeout.py
