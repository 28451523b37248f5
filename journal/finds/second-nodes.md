# Finds: publisher replicas, mirrors, storage, scan servers

All on the unchanged 0.3.0 programs with default options, unless a find says otherwise. `tpir_cluster.py` is a copy of `reproductions/faults/tpir_cluster.py`.

## F101. A leader that is cut off from the other replicas makes every relayout of the new leader fail
- Kind: hang (relayouts), unbounded traffic. Promises: R5, E21, E22, E23, S9. One ordinary partition.
- Steps: cut the leader off from the other replicas while one edit is in progress (the usual case at 8 edits/s). The mirrors still reach it. The majority
  elects a leader and takes edits. Run `tpir table relayout`.
- Got: exit 3 after 129 s, "operators [1..7] have not loaded the new layout". Each mirror downloaded and deleted the whole draft 22 to 127 times. It lasts
  as long as the partition, so automatic relayouts, and with them the indexing of deferred records, fail too. The old leader reports `is_leader: true` throughout.
  Repeats: 3 of 3. Control (the old leader is killed after the same partition): one download, exit 0 after 18 s.
  With a table of 300 records and 8 edits/s, the switch can win the race instead: in 1 of 3 relayouts, five mirrors had lost the draft by then and took snapshots, and five
  operators' scan servers dropped their matrices and reloaded (E21: "refuses no query").
- Cause: the old leader's session never ends: `commit_proposal` (publisher/src/leader/sequencer.rs) waits without a timeout, and `run_terms` waits for a new vote
  that cannot arrive. So it keeps serving `DraftOrder::Discard`. `Follower::poll_source` (mirror/src/follower.rs) passes every publisher's order to
  `DraftFollower::record_reply` (replication/src/draft_follower.rs), which obeys the last reply, however old its source's head is. Replicas obey only a confirmed leader; mirrors do not.
- Fix: end the session when the leader has had no quorum for a few leases; let mirrors ignore an order whose source's head is below that of another order's source, or put the term in the order.
- Script: `deposed_leader_discards_drafts.py` (root, nft; 150 s).

## F102. While one operator's scan server is down, a revert exits with 0 and searches keep missing the restored records
- Kind: stale (search). another model tester found the same as F144. Promises: C9, B3, E20, E22. One ordinary fault. The user never asked for deferred indexing.
- Steps: stop operator 7's only scan server; its mirror runs. An import deletes 2,100 of 2,500 titled records. `tpir revert` it. Search for a restored title 62 s later.
- Got: the revert waits 124 s, prints a warning and exits with 0. `tpir get` finds the record; `tpir search anaphylaxis` says `not_found`. That lasts until the operator is back
  and a relayout has run. Repeats: 2 of 2. Control (the mirror is down too, a larger fault): the revert takes 2 s and the search finds it.
- Cause: `Replica::can_relayout` (publisher/src/replica.rs) checks only the mirrors' receipts, but the relayout also needs all seven operators' scan servers.
  `revert_page` (api/revert.rs) defers on that, and `run` (cli/src/commands/revert.rs) only warns if the relayout fails, whereas an import has a fallback. API editors that
  follow edit-api.md ("Defer only if `can_relayout`") are affected alike. F101, or one liar that never reports the draft, has the same effect.
- Fix: let the leader index deferred records through ordinary versions whenever a relayout fails; include scan servers in `can_relayout`.
- Script: `revert_leaves_records_unsearchable.py` (200 s).

## F103. After a failover, `tpir export` is refused for as long as three mirrors are unreachable
- Kind: refusal. Promise: E4 (edit-api.md: export "works while they are unreachable").
- Steps: stop three mirrors, restart the leader (SIGTERM), run `tpir export`.
- Got: exit 3, "no leader", with 3 of 3 replicas ready and intact. So no backup can be taken when the mirrors are at risk. Repeats: 2 of 2. Control (no restart): exit 0.
- Cause: `Caller::identify` (publisher/src/api/authentication.rs) needs a session, and `run_session` (leader/sequencer.rs) begins one only after `compare_with_mirrors` has five mirrors.
- Fix: serve the export from the Raft leader after its blank entry, if the log is `Complete`.
- Script: `export_needs_mirrors_after_failover.py` (40 s).

## F104. Twenty concurrent small requests with long titles end the leader's session, and other editors' edits get 504
- Kind: refusal, with no fault. Promises: E8, R4, R18. The input is valid but extreme. Like F54 in its effect, by another path.
- Steps: send 20 requests at once, each of 16 puts with a 256-byte key, a Chinese title of 510 bytes and 990 bytes of keywords (600 KB in all).
- Got: the leader plans a version of 111 MB for about 4 s, logs "the version has 111045027 bytes; the limit is 100663296" and begins a new epoch. 19 requests and an unrelated
  single edit get 504. It recurs whenever about 240 such records are queued together. Repeats: 2 of 2. Control (one request at a time): all 200.
- Cause: `build_batch` (publisher/src/leader/batch.rs) counts an interactive request's index changes as records (at most 256, "about 30 lists" each), outside the byte budget and
  `MAX_REQUEST_INDEX_BYTES`. Such a record has 500 lists. `Proposal::new` then fails, which counts as an internal error.
- Fix: bound the pending changes by their number of postings and bytes; if a proposal is too large, plan it again with fewer requests.
- Script: `small_requests_exceed_version_limit.py` (15 s).

## F105. One damaged byte in the running leader's `history.redb` blocks a revert until somebody restarts that replica
- Kind: hang. Promises: R5, R6, E18, E20.
- Steps: 60 MB of history, more than its cache. Flip one bit of a stored previous value on the leader. `tpir revert` the import that replaced it.
- Got: `/v1/history` and `/v1/revert` reply 503 `not_leader` for good, and the command retries for 10 minutes and exits with 3. The leader stays ready, keeps the leadership and logs
  nothing, although both other replicas have the batch. With that replica stopped, the revert works. Repeats: 2 of 2. Control (no damage): exit 0.
- Cause: `decode_value` (publisher/src/checked_value.rs) returns `Corruption`, which only `History::open` acts on. `api::state::run_blocking` turns it into 503. Nothing scrubs the file.
- Fix: on `Corruption`, log it, drop the batch so that the backfill copies it (or exit, as after a failed write). Scrub the history like the segments: each start discards a whole file for one bad byte.
- Script: `damaged_history_is_not_repaired.py` (90 s).

## F106. A mirror downloads every version that takes over 300 ms from all its sources at once
- Kind: refusal, traffic. Promises: R4, R18, O7. No fault is needed for the traffic.
- Steps: two operators are down. A third mirror has 30 Mbit/s. Send one request of 11.6 MB (3.3 s on that link), then a single edit.
- Got: the mirror downloads 6.4 times the request; it gets 504 after 20 s, and the single edit waits as long. In a second run: 5.2 times, 200 after 17 s. Control (the mirror reaches only the leader): 1.1 times, 200 after 5 s.
  A catch-up batch has 4 MiB, so by the code every mirror below about 110 Mbit/s catches up at a ninth to an eleventh of its link's rate.
- Cause: `Follower::advance_towards` (mirror/src/follower.rs) goes on without the lock after `LOCK_TIMEOUT` (300 ms), whether or not the holder makes progress. The copies then share the link and all finish late.
- Fix: start a second download only if the first has received nothing for a while, or is far slower than the link has been; cancel the others when one completes.
- Script: `mirror_downloads_versions_many_times.py` (root, tc, nft; 35 s).

## F107. A replica with a new disk is ready without the history after a 3 s network fault
- Kind: false readiness, which the runbook says can lose the history. Promises: O19, O10, E18. Another cause than F22: the disk is empty and the table is current.
- Steps: replace a follower's disk by the runbook. While it copies the history, reset its connections to the other replicas for 3 s.
- Got: `/readyz` 200 while it lacks 47 of 60 requests; the runbook's `curl --retry` would go on to the next disk. Repeats: 2 of 2. Control (no fault): ready only with all 60.
  The loss itself was not run; it needs the remaining complete copies to be replaced or lost before the copy ends. A production copy has up to 100 GB.
- Cause: `copy_batches` and `copy_archive` (publisher/src/history/backfill.rs) return `false` both for "no replica has it" and for a failed request, and `maintain_history` then sets `is_synchronized`.
- Fix: count a gap as unavailable only after enough replicas have replied that they lack it.
- Script: `ready_with_incomplete_history.py` (root, tc, nft; 30 s).

## F108. After the runbook's recovery from an export, a surviving scan server keeps its mirror from ever reporting a head
- Kind: refusal of every lookup. Promises: O4 ("nodes start in any order"), B5, O11.
- Steps: every publisher and mirror disk is lost; the scan servers, which have none, keep running. Create a new deployment from the export and the operators' existing descriptors.
  Start the mirrors and publishers, then restart each scan server with the new `deployment.toml`.
- Got: edits are acknowledged, but 0 of 7 mirrors are ready and every lookup is `unavailable`, with every node on the new deployment. The mirror logs no reason. It lasts until the
  new table passes the old one's version number, or each mirror is restarted once more. Repeats: 2 of 2. Control (scan servers stopped first): found.
- Cause: `serve_poll` (mirror/src/feed/poll.rs) calls `record_scan_server_version` with a bare number, and `PollRequest` has no table id. `HeadClaims::held_version` never falls.
  By the code, one poll of a forgotten scan server of another table also silences a mirror that was ready.
- Fix: send the signed manifest, or the table id, in the poll, and count only a verified version of this table; log what a mirror waits for.
- Script: `old_scan_server_blocks_new_deployment.py` (60 s).

## F109. A leader that cannot commit, because its large packets to the other replicas are dropped, keeps leading
- Kind: hang of all edits. Promises: R4, R5. One network fault (a path MTU black hole). Related to F26 and F27, whose suggested fixes do not cover it.
- Steps: drop the leader's packets of over 1,400 bytes to the other replicas. `tpir put` a value of 4 KB.
- Got: no edit in 90 s. The leader reports 3 connected replicas and 7 mirrors, and `tpir status --editor-config` exits with 0. The other two replicas could form a majority.
  Repeats: 2 of 2. Control (all those packets are dropped, a larger fault): acknowledged after 2 s.
- Cause: heartbeats have their own connections (publisher/src/raft/network.rs), and neither `transfer_leadership_if_impaired` (leader/connectivity.rs) nor `count_connected_replicas` looks at commit progress.
- Fix: treat a proposal that makes no progress for some seconds as an impairment, and transfer or step down. That also ends the session in F101.
- Script: `leader_that_cannot_commit_keeps_leading.py` (root, nft; 100 s).

## F110. A leader whose reads of the segment files hang stays ready and keeps the leadership
- Kind: hang of all edits. Promise: R5 ("15 s if only some files hang"). The same kind as F32, for reads.
- Steps: block the leader's `pread` of `*.segment` (a preloaded library). `tpir put`.
- Got: no edit in 60 s; `/readyz` 200; `tpir status --editor-config` exits with 0. Repeats: 2 of 2. Control (its writes to `log.redb` hang instead): acknowledged after 4 s.
- Cause: `DiskMonitor` (publisher/src/raft/disk_monitor.rs) tracks only writes and its probe file. The handlers' reads and `build_batch` have no deadline.
- Fix: track reads too (the credential read, planning, or the scrub), or let the leader watch its own progress on queued requests.
- Script: `leader_read_hang_undetected.py` (cc; 70 s).

## What held
`random_faults.py` records the clients' requests and checks them. Four runs (1 or 2 shards, 1 or 2 scan replicas, 3 publishers): 356 faults, 11,749 edit requests, 12,681 lookups,
2,356 searches, 1,347 API reads, 1,361 history reads, 145 relayout requests, and no violation. Faults: kill, SIGTERM, pauses of up to 35 s, isolation, one-way cuts, replaced and restored
disks, damaged segments, all publishers at once; in one run, SIGKILL at random fsync, rename and unlink calls. A fifth run is not counted: its checker misread `value_base64`.

| Promises | Checked |
|---|---|
| B2, C7, C8, E1, E21 | Every lookup equals the acknowledged writes at its version; the final export equals them all |
| B3, B4, C9, C11, S2 | No lookup or search over 60 s old; no version falls for a floor file; hits have a title of that period |
| B5, C13, O7, R9 | No refusal with at most two faulty operators (not checked in the run with crash points) |
| E2, E4, E6, E18 | Repeats return the first version; reads are current; accepted preconditions held; each history is complete, with no gap |
| R1, R4 to R6, R13 | Every node ready within 60 s of a fault; no exit or panic; at most 4.4 s without an acknowledgment |

Limits of that record: no liars, imports or reverts; clients are new `tpir` processes; a 412 is not checked for being justified; privacy (B1) is not checked; data is on tmpfs and power loss is SIGKILL only.

- 1,964 starts of a mirror or replica with one damaged file (bits, pages, truncation): each reached listening, except that a mark file that has grown is refused with a clear error.
- 22 odd tables on 3 shards (empty, one record, empty values, 1 MiB of zeros, equal titles) through deletions and relayouts: right answers, no crash or reload.
- The lead "a snapshot's `row_lengths` from a liar": by the code, `verify_received_row` rejects padded rows.
- The lead "the probe names honest endpoints": not seen in 14 rounds with two operators up to 45 s behind.
- A mirror 1,500 versions behind took no needless snapshot after a replica's disk was replaced.

## Leads
- Two mirrors that reach only each other do not count as isolated, so new readers got the old version for 30 s (seen once; within the 60 s). Probably the cause of "warm readers 29 s behind".
- One lookup timed out after 30 s during an import of 160 MB into a small table, and a scan server reloaded. The host's load average was 80, so this is not attributed. The log keeps only 32 MiB, about 1 s at the full pace.
- If the owner's network fails during large requests, the 8 unacknowledged versions can exceed that log, and all seven mirrors would need a snapshot (read only).
- Silent connections can hold the 256 handshakes that are reserved for nodes for 10 s each (`Server::admit_connection`; read only).
- `/v1/reserve` on a small table grows it to `max_table_bytes` in one version (read only; not run, for its memory).
- Not tried: the GPU (K30), five replicas, swapped indices, a draft that fills a disk, an override that is dropped, `raft.redb` above 128 MiB (F104's entries of up to 96 MiB would do it).
