# Finds at 338c9c1: scan servers and network surface

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

All scripts import `cluster_support.py`. Worst first: 9, 5, 10, 1, 2 with 12, 3, 4, 6, 8, 11, 7, 13.

## 1. Scan servers whose seed is one DNS name with several addresses dial themselves and never find each other
- Kind: refusal, permanent. Promises: C23, O7, B5. New.
- Script: `seed_name_resolves_to_self.py` (private mount namespace for a hosts file; about 100 s).
- Steps: a real deployment (`operator init`, `owner init`, `node create`), default `seed_addresses`. Each operator has two shards.
  Its descriptor lists one DNS name that holds both addresses, as the runbook says ("add the replica to that endpoint's DNS name").
  Start the servers one after the other. No fault.
- Expected: all become ready. Got: at the first start 2 of 7 and 4 of 7 operators stayed unready with every process running and
  loaded; nothing is logged; unchanged after 70 s; `tpir get` is refused. Each start is a coin toss. From the code, unsharded replicas are split
  in the same way, without a sign: not advertised, and no forwarding.
- Repeats: 2 of 2 runs. Control (one name for each server): 0 of 19 starts, exit 0.
- Cause: `crates/core/transport/src/dial.rs` picks one random address; `crates/operator/scan/src/membership.rs:131-135` sees that the
  seed is this very process, drops the report, and keeps the healthy connection for ever, so the name is never resolved again.
- Fix: resolve each seed periodically and monitor every address; at least reconnect after a reply from oneself or an alias.

## 2. One reader on a slow link makes idle servers refuse other readers
- Kind: refusal. Promises: C19 ("Slow clients cause no shedding"), B5. New (K17 is the link limiter and needs withheld ACKs; K24 is the
  server's own link).
- Script: `slow_reader_causes_shedding.py` (private network namespaces, tbf; about 60 s).
- Steps: one `tpir bench` with one connection to each operator makes 200 lookups/s through its own 5 Mbit/s link (500 ms queue).
  Other readers run `tpir get` over an unshaped path. The servers are otherwise idle.
- Expected: the other readers succeed. Got: 30 of 65, 20 of 65 and (140/s, 4 Mbit/s, 300 ms) 37 of 63 refused as `unavailable`;
  `tpir_admitted_ratio` fell to 0.04-0.07. All seven operators shed together, since they see the same reader.
- Repeats: 3 of 3. Control (same load, fast link): 0 of 68.
- Cause: `crates/core/server-runtime/src/delay_meter.rs:39` takes the minimum of any 10 samples in 125 ms as a shared queue, even if all
  come from one connection (`gate.rs` `record_request` -> `link_meter.rs` -> `load_controller.rs:217`; likewise `Admission::record_write`).
  The gate then closes new connections before their handshake, so they cannot supply the low sample. From the code, it needs a server
  with fewer than about 8 other requests a second: at night, a small deployment, a new replica.
- Fix: count distinct connections, not samples (as `LinkLimiter` does with its 8 sockets), for both meters.

## 3. A sharded operator claims versions that its lagging shard refuses, so lookups time out with five honest operators
- Kind: refusal. Promises: B5, B13, C13, C23 (inside P5's limits: every shard reached its mirror within 30 s; no floor). New (K21 needs liars).
- Script: `lagging_shard_is_not_reported.py` (about 70 s).
- Steps: `--shards 2`, two operators down, 5 edits/s. A proxy delays the mirror's replies to shard 1 of operator 1 by 4 s. New browsers look up.
- Expected: answers at the version that shard 1 holds. Got: 13 of 23 `timed_out` after 30 s (those that start at shard 0), with every
  `/readyz` at 200. With a 1 s delay lookups take up to 6 s and 7 attempts; native clients with 4 shards up to 10 s.
- Control (both shards lag by 4 s): 0 refused, p99 31 ms.
- Cause: `crates/operator/scan/src/routes.rs:73-78` (`get_status`) reports the receiving shard's range and `is_feed_stalled`, and checks only that
  other shards have some version. The version that all shards hold is never a candidate. The client keeps an endpoint that refuses.
- Fix: report the intersection over the shards (heartbeats carry `newest_version`; add the oldest and the stall flag), naming that manifest from the window.

## 4. Cancelled queries stay in the scan outside every memory limit: 280 KB of requests take 3 GB
- Kind: crash (memory exhaustion from one anonymous connection). Promise: C21 (query memory is bounded at 512 MiB). New (N18 concerns floods
  that cause refusals; here at most 8 requests are open and the upload is 120 KB/s).
- Script: `cancelled_queries_exceed_memory_limit.py` (about 20 s; stops at 3 GB).
- Steps: a table with one 1 MiB record (1.5 MiB rows). One connection sends 8 full queries of 87 bytes, resets them after 5 ms, and repeats.
- Expected: growth within 512 + 1,024 MiB. Got: 644 -> 3,658 MiB in 2.3 s, still rising when the script stopped.
- Control (same queries, no reset): 644 -> 1,493 MiB.
- Cause: `crates/operator/scan/src/routes.rs:204` keeps the reservation in the request's future. A reset drops it, but the engine's `Job`
  (`scan-engine/src/matrix.rs` `submit_query`) and the `Forwarder`'s queue keep the query and its buffers. Priority 255 has rank 0 and always
  passes `is_within_hard_limit` (`load_controller.rs:170`).
- Fix: move the reservation into `Query`/`Job` (an `Arc`), and drop jobs whose reply channel is closed.

## 5. (worst) An anonymous client that reads twelve answers slowly makes a quiet scan server abort
- Kind: crash. Promises: B5, C19, C21. New. Only well-formed requests, 13 in all, at about 2 KB/s.
- Script: `slow_reader_aborts_scan_server.py` (6 minutes, which the bug needs; `HOLD_SECONDS=42` shows the lesser form in 1 minute).
- Steps: 24 KB rows, as at production size. One connection sends 12 full queries and reads 4.2 KB of each in every 30 s, which satisfies the
  write timeout. After 350 s it reads the rest, and 200 ms later sends one more query. Done to three operators.
- Expected: nothing. Got: all three servers exit with SIGABRT (`f64::clamp` with a NaN bound); lookups are refused.
  Lesser form: after 42 s of slow reading the client leaves, and the three idle servers go on closing new connections
  (`tpir_admitted_ratio` 0.09, `tpir get` refused 3 s later), because the 42 s "backlog" drains in real time unless a query gets through.
  From the code, both need about 0.7 s without another reader's query or answer on that server.
- Repeats: 9 of 9 servers in 3 runs. Control (answers read at once): exit 0.
- Cause: one connection's write delays become the server's delay (find 2), and `scan_backlog` carries it forward. In
  `crates/core/server-runtime/src/load_controller.rs:238-245`, `correction` underflows to 0 above 335 s and the offered rate is 0, so
  `admitted_fraction` = 0/0 = NaN. In the next tick it is `max_fraction`, and `clamp` panics.
- Fix: cap every delay sample (a few times `max_delay`); treat an offered rate of 0 as fraction 1; and fix find 2.

## 6. One unfinished upload to /v1/root holds unbounded memory on every role
- Kind: crash (memory exhaustion from one anonymous connection). Promise: C21. New.
- Script: `fragmented_upload_exceeds_buffer_limit.py` (15 s).
- Steps: `max_buffer_mib = 64`. One request to `/v1/root`; its body arrives in 1-byte DATA frames, with a 16 KB frame of unknown type (which HTTP/2 discards) after each.
- Expected: at most 64 MiB, or eviction. Got: +317, +318 and +320 MiB on scan server, mirror and publisher for a 40 KB body: half of the
  bytes sent, at any pace. The body limit allows 131,072 such frames, on each of 1,024 streams.
- Control (the same discarded frames, one DATA frame): +1 to +5 MiB.
- Cause: `crates/core/server-runtime/src/root_state.rs:156` uses axum's `Bytes` extractor, which keeps every chunk, and a chunk keeps h2's whole read buffer alive.
  `buffer_budget.rs` `limit_request_body` counts only the chunk's length. The replication routes (`source.rs:166,220,260`) use the same extractor, before their 403.
- Fix: copy small chunks in `limit_request_body`, which covers every route; or use `read_body` everywhere.

## 7. A publisher leaks about 210 bytes for every connection that it ever accepts
- Kind: leak, in plain use. Promise: C21. New.
- Script: `publisher_leaks_memory_per_connection.py` (about 2 minutes).
- Steps: 120,000 TLS connections, opened and closed. Got: 68, 74, 81, 86 MiB after each 30,000. Each `tpir put`, `status` or probe adds to it;
  one connection for each of 30,000 edits an hour is 150 MB a day.
- Cause: `crates/core/server-runtime/src/server.rs:180` adds every socket to `Egress::active_sockets` (`transport/src/socket.rs` `poll_send`). Only `monitor_link` removes
  entries, and `node.rs:112` does not start it for the owner's nodes.
- Fix: attach no egress where no task samples it.

## 8. One large edit request stops a scan server for good if its link to the mirror needs over 25 s for that version
- Kind: hang, refusal. Promises: B5, O19. New.
- Script: `large_version_stalls_feed.py` (3 minutes).
- Steps: 70,000 x 1 KB. Three scan servers reach their mirrors at 10 Mbit/s; they load the table in 36 s and follow ordinary edits. One valid request replaces 10,000 records.
  (At the limit of 256 MiB of rows in a request, this needs a share of the mirror's link below about 80 Mbit/s.)
- Expected: they catch up, or reload. Got: "cannot renew the freshness lease: deadline has elapsed"; they download the same delta again and again;
  still unready after 130 s; lookups are refused. From the code, only a restart or the pruning of the mirror's log ends it.
- Control (100 records): exit 0.
- Cause: `crates/operator/scan/src/feed.rs:161` puts `MESSAGE_TIMEOUT` on the whole reply; a reply holds at least one whole version; a failed poll never leads to a load.
- Fix: time out on lack of progress (`count_received_bytes`), or stream the deltas in frames as the load does.

## 9. (worst in plain use) One accepted large record multiplies every scan server's memory; all seven abort, and no command recovers
- Kind: crash, then permanent refusal. Promises: B5, O20 (0.6 of the table, twice in a relayout), E9. New.
- Script: `large_record_multiplies_scan_memory.py` (90 s).
- Steps: 20,000 x 1 KB (20 MB), scan servers limited to 3 GiB (`prlimit --data`, standing for the host's size). `tpir put` of a 500 KB record, within
  `max_value_bytes`, with `--allow-wider-rows`. The warning and the documents mention only lookup traffic.
- Expected: a refusal, or a layout with fewer and wider rows (the minimum of 384 rows would be 144 MB). Got: acknowledged; the matrix goes from 11 MiB to 2 GiB; all seven
  abort at once ("cannot map 4322230272 bytes"), and at each of 112 restarts. `tpir delete` changes nothing, and `tpir table relayout
  --allow-missing-operators` waits for scan servers that cannot start. From the code, only more memory or more shards at five operators can end the outage.
  Without a limit: a 100 KB record takes the matrix from 11 to 412 MiB; a 10 KB one, which needs no flag, to 41 MiB. By the same ratio, at 1M x 1 KB a
  300 KB record asks each scan server for about 14 GB instead of 0.6 GB (computed, not run).
- Control (10 KB): exit 0.
- Cause: the publisher widens all rows in place and keeps their number (`publisher/src/leader/row_width.rs` checks traffic only; the only size check is
  `max_table_bytes`, 32 GB). `scan-engine/src/section.rs` `update_bands` allocates the padding, and `kernel/src/buffer.rs` panics. A draft counts as loaded only through
  the poll of a scan server that holds the live layout (`scan/src/feed.rs`, `mirror/src/feed/scan_servers.rs`).
- Fix: refuse an in-place widening beyond about twice the matrix, and do it as a relayout, for which the operators confirm that it fits; let a scan server load a
  draft without the live layout.

## 10. One faulty operator's reply makes honest mirrors allocate 6.7 GB each, before any signature check
- Kind: crash. Promises: B5, C13 ("whatever the other two do"), R10. New.
- Script: `empty_versions_exhaust_mirror_memory.py` (50 s; needs node).
- Steps: a server with operator 2's certificate claims a newer head, and answers `/v1/replication/versions` with the allowed 128 MiB, which encode 67 million empty versions.
  The table has 0.5 MB.
- Expected: the reply is rejected at the cost of its size. Got: peak resident sizes of 6,619 to 6,790 MiB at each of the three mirrors that it was sent to. With 3 GiB for each
  (`prlimit --data`) all three abort, and lookups are refused 30 s later. The liar can repeat it at every restart.
- Control (same size, one invalid version): peak 460 MiB, exit 0.
- Cause: `crates/core/replication/src/client.rs:249` decodes the whole `Vec<EncodedVersion>` first: 2 bytes on the wire, 56 in memory, no limit on the count. It holds the append lock meanwhile.
- Fix: decode and verify one version at a time, or bound the count by the least size of a signed manifest.

## 11. A two-second burst of anonymous /v1/root requests stops a mirror's feed for a minute after the client has left
- Kind: hang, refusal. Promises: C21, B5. New, but near N18 (floods): it takes 6,000 requests and 390 MB. What is new is that the work outlives the requests and escapes every limit.
- Script: `root_updates_exhaust_blocking_pool.py` (70 s).
- Got: the next edit needed 53 s and 66 s to reach the operator's scan server, which lost its lease; 523 threads; 1.8 GB resident.
- Control (same bytes, wrong magic string): 0 s.
- Cause: `crates/core/server-runtime/src/root_state.rs:161` calls `spawn_blocking` for anybody without a limit; `adopt_update` decodes 1,790 public keys (10 ms) under the file mutex before any check
  of the serial or a signature. The store and the feed share that pool. Every role has the route.
- Fix: one permit for updates, awaited in the request's future; check the signature before parsing the document.

## 12. One slow reader at one shard makes a busy operator refuse 97% of its other readers (a second path for find 2)
- Kind: refusal. Promises: C19, B5. New.
- Script: `slow_reader_on_shard_sheds_operator.py` (30 s).
- Steps: `--shards 3`; new browsers make 40 lookups/s at shards 0 and 2. One connection to shard 1 of three operators sends 120 queries/s and reads each answer 2 s late.
- Got: 1.2 of 41 lookups/s succeed (593 and 625 refused), 2 of 2 runs. Control (answers read at once): 0 refused.
- Cause: `crates/operator/scan/src/local.rs` `get_load` adds the write delay to the heartbeat's delay; `dispatch.rs` `select_replica` gives it to the entry server's controller for every query,
  although forwarded parts never use that queue. So the other readers' traffic does not protect the operator, as it does in find 2.
- Fix: send the scan delay and the write delay separately, and use only the first for another shard; and fix find 2.

## 13. (minor) Unfinished HTTP/1.1 headers and HTTP/2 frames are outside every budget
- Kind: broken promise (memory). Promise: C21; configuration.md says about 50 KB for each connection outside `max_buffer_mib`. New.
- Script: `partial_frames_exceed_connection_memory.py` (15 s).
- Got: 680-730 KiB for each connection with a 390 KB unfinished header, and 249 KiB with an unfinished frame, 2 of 2; that would be 14 GB at 20,000 connections. Control (1 KB): 0.
- Cause: `crates/core/server-runtime/src/client_policy.rs` `create_builder` sets no `http1().max_buf_size`, and gives anonymous clients 256 KiB frames.
- Fix: a 16 KiB HTTP/1.1 buffer, and smaller frames for anonymous clients.

## Repeats and controls added later
- 3: 13 of 23 and 7 of 21 timed out; with `--seven-operators` (none down, three lagging shards) 1 of 24.
- 4: 3 of 3. 6: 3 of 3. 7: 2 of 2 (209 and 198 bytes); control (a mirror) 0 bytes. 8: 2 of 2. 9: 2 of 2. 10: 3 of 3.
- 5: the panic is "min > max, or either was NaN. min = 0.00390625, max = NaN".

## Known bugs, at small scale
- K17: 20 anonymous reports make a server advise `suspect=1, suspect=2`.
- K20: `--replicas 3`, replica 0 of each operator paused: 9 warm lookups hit the 10 s timeout at the start of the pause; p99 of new readers is 1.95 s.
- K24: 180 new native readers a second on a 30 Mbit/s link: goodput 35/s, and about 12 s to recover.
- K25 was not tried: five cores cannot reach that rate.
