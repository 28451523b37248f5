# Finds at 338c9c1: recorded histories under faults

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

## 1. One shard that lags by 2 s makes lookups time out while five honest operators serve
- Kind: refusal, hang. Promises: B5, B13, C13, C23. New. (`servers` found it too, as its find 3.) Script: `lagging_shard_times_out_lookups.py`.
- Steps: 4 shards x 1 replica. Operators 6 and 7 down. Edits at 8/s. A proxy (`mirror_address`) delays the mirror's replies to one
  shard of operator 3 by 2 s. Every scan server of operators 1 to 5 stays ready. Run `tpir get` 20 times (no floor).
- Expected: all succeed (five operators, under 30 s apart, every shard has a lease). Got: 8 and 11 of 20 `timed_out` after 30 s, and
  others took 8 to 16 s. With 2 shards: 2 of 20 and 0 of 20. Only a reader that happens to land on the lagging process succeeds.
- Repeats: 2 of 2. Control (all four shards lag by 2 s, a worse fault): 0 of 20, slowest 0.3 s.
- Cause: `get_status` (crates/operator/scan/src/routes.rs:77) reports this process's range, filtered only by `has_every_shard`.
  The front claims versions that another shard refuses. No status names a version that the operator can answer at, so every
  candidate fails and the next list is newer again (version_choice.rs assumes that an honest operator serves what it claims).
- Fix: report the intersection over the shards: the newest version that some replica of every shard has (heartbeats carry
  `newest_version`), the highest oldest version, and the stalled flag of any shard.

## 2. A leader that cannot open connections to three mirrors stops all edits and never hands over
- Kind: hang. Promises: R4, R5, P5 ("five mirrors that reach the leader"). New. Script: `leader_without_egress_stops_edits.py` (root, nftables).
- Steps: replica 0's outgoing connections to mirrors 1 to 3 are dropped (resolver, NAT or egress rule); all seven mirrors still reach it.
  Restart the leader until replica 0 is elected. All three replicas then run and are connected.
- Expected: an edit is acknowledged, or leadership moves. Got: 503 from every replica for the whole 60 s; every `/v1/status` says
  `is_ready: true`, `connected_mirror_count: 7`, `is_leader: false`. It ends only when the fault does.
- Repeats: 2 of 2, and 3 of 3 in a partition sweep. Control (the same links cut in both directions): acknowledged after 2 s.
- Cause: `compare_with_mirrors` (crates/owner/publisher/src/leader/mirror_comparison.rs:34) needs outgoing requests and loops for ever;
  `transfer_leadership_if_impaired` (leader/connectivity.rs:27) looks only at the disk and at incoming receipts.
- Fix: count a comparison that has had fewer than five replies for some seconds as impaired, and publish outgoing reachability in the status.

## 3. One liar makes 11% to 40% of new readers refuse, when honest operators have a dead replica
- Kind: refusal. Promises: B5, C13, C16 ("acts only on advice that three operators give"). New. Script: `overload_advice_ends_endpoint_failover.py`.
- Steps: 2 shards x 2 replicas; one replica of each shard is dead at each operator; operator 7 alone lies (`false-min-priority`).
- Expected: all succeed. Got: 35 and 34 of 300 `unavailable` after 50 ms, naming honest operators that serve. With 1 x 3 and two dead: 80 of 200.
- Repeats: 4 of 4. Control (operator 7 flips bits instead): 0 of 300. Without a liar: 0 of 200.
- Cause: crates/client/client/src/sans_io/retry.rs:189: the advice of any one operator sets `is_shut_out`, which cuts the head rounds from 6 to 2
  (or 1). From the code, one honest but overloaded operator does the same.
- Fix: require three advisers, and never refuse as `unavailable` while a failed operator has an untried endpoint.

## 4. New readers are refused with seven honest, idle operators when `client.toml` lists stopped replicas
- Kind: refusal. Promises: B5, C13, C15, O7. New (K22 needs two operators down). Script: `dead_endpoints_refuse_new_readers.py`.
- Steps: 4 replicas; drain three at each operator with SIGTERM; 600 x `tpir get`.
- Expected: all succeed. Got: 7 and 9 of 600 `unavailable` after 50 ms: "operators 1, 2, 3, 4, 5, 6, 7 are unreachable or not serving".
- Repeats: 2 of 2. Control (no replica stopped): 0 of 600.
- Cause: retry.rs:190-199: five refused connections count as shedding (`is_shut_out`), so the lookup ends after two rounds although
  `lacks_endpoints` is false. The limit of 6 rounds also ignores the number of endpoints. Fix: as in 3.

## 5. A reader stays on a replica with a stalled feed for up to 30 s, although its operator has a current replica
- Kind: hang (refusal with a timeout under 30 s). Promises: B5, C13, C23. New. Script: `stalled_replica_blocks_lookups.py`.
- Steps: 2 replicas; the link from one replica of operator 3 to its mirror goes silent; one edit; a reader's floor rises to it; operators 6 and 7 go down.
- Expected: an answer at once, from the other replica. Got: half of the readers wait 27 s, or get `no_common_version` with `--timeout 15`.
  Random fault runs showed the same as lookups of 8 to 19 s.
- Repeats: 2 of 2. Control (that replica is killed, a worse fault): slowest 0.09 s.
- Cause: crates/client/client/src/sans_io/replies.rs:30 records a reply with `is_feed_stalled` as `Health::Serving`, and head rounds that find no
  common version never change endpoint. `list_endpoints` (scan/src/membership.rs) keeps advertising the replica.
- Fix: treat a stalled feed like draining in the client and in `list_endpoints`; try another endpoint of an operator that is below `min_version`.

## 6. After its connections die silently, a client's lookups time out although seven honest operators are reachable
- Kind: refusal, hang. Promises: B5, C13, C22 ("stalled for 10 s fails only that endpoint"). New. Script: `dead_connection_counts_as_progress.py`.
- Steps: one long-lived client (Python package; also seen with the Rust library), 5 lookups/s, healthy cluster. Its open connections stop
  delivering (NAT rebinding, firewall state flush, change of network); new connections work.
- Expected: at most the 10 s idle timeout, then success. Got: 31 and 32 lookups, nearly all that start in the first 7 s, end `timed_out` after 30 s
  and one attempt, while later lookups of the same client succeed in milliseconds. With edits flowing, the rising floor rescues gets, but searches still fail.
  A client that makes one lookup at a time recovers after 10 s.
- Repeats: 3 of 3 with proxies, 3 of 3 with nftables. Control (connections closed instead): 0 of 175.
- Cause: `await_reply` (crates/client/client/src/native/client.rs:217-238) takes `count_received_bytes(operator, endpoint)`, which sums all of the
  endpoint's connections, as the request's progress. Replies on the new connection keep postponing the old requests' idle timeout and, through
  `handle_progress`, `Round::compute_stall_deadline`. `wait_until_unusable` (transport/src/connection.rs) leaves those requests open (`is_slow_link`).
- Fix: count progress on the request's own connection (or stream), and fail an unresponsive connection's requests once its successor has a reply.

## 7. A newly put record is not found by a correctly spelt word of its title, until some later relayout (plain use, no fault)
- Kind: stale, wrong search result. Promises: C9 ("appears in every lookup and search" after 60 s), B3, S4. New. Script: `new_title_word_is_not_searched.py`.
- Steps: `tpir put heartburn --title "Heartburn in pregnancy"` into a table that has "Heart failure", "Burn first aid" and "Irregular heartbeat";
  wait 65 s; `tpir search heartburn`.
- Expected: the record. Got: only "Heart failure" and "Irregular heartbeat". "homeless" gives only "Feeling hopeless". No relayout starts by itself.
  Real tables, records put singly and searched by their one new title word: 13 of 150 hospitals and 4 of 80 MedQuAD guides are missed
  ("adoption" lists Abortion, "homeless" lists Suicide and Depression, "Maryview" lists Parkview). After a manual relayout: 0 and 0.
  The manual says only that new words lack "full spelling correction". It first showed as 2 misses in a random fault run.
- Repeats: 2 of 2, and both real tables. Control (the records are in the initial table): exit 0.
- Cause: crates/core/search/src/query.rs:43 gives an unknown word's own list the likelihood 0.7, below a correction (0.9), both halves of a split (0.8)
  and a completed prefix (0.85); `Search::new` (search.rs:58) fetches only the best three. The publisher has indexed the word, but its list is never read.
- Fix: always fetch the literal list of the rarest unknown word (at least in a one-word term), or publish words added since the build in the public page.

## 8. Processes that share a floor file return versions out of order
- Kind: backward (minor: the two calls overlap). Promises: C11 ("across concurrent lookups ... and processes sharing `floor_file`"), B4. New.
  Script: `shared_floor_return_order.py`.
- Steps: two Python processes share a floor file while edits flow; one has `accepts_late_results`.
- Expected: no result below one that was already returned. Got: 77 of 741 results are below a version that the other process returned over 5 ms earlier.
  With default options in both, on a loaded host: 9 times in three fault runs, by up to 56 ms. No lookup that *started* after a return was ever lower.
- Repeats: 2 of 2 (84 of 782 the second time). Control (neither process waits for the decoding deadline): 0 of 4,291.
- Cause: crates/client/client/src/native/client.rs:129: after the decoding wait (20 ms, up to 1 s more under contention), `repeat_if_overtaken` reads only
  the in-memory floor. Fix: read the file again after the wait, or store the floor after it.

## Known bugs, on real processes (every control exits 0)
| Id | Script | Seen |
|---|---|---|
| K9 | none | Not reproduced: no wrong answer in 184,935 checked rows, nor with two `tpir bench` generators at once |
| K18 | `k18_query_burst_after_false_metadata.py` (root) | 518 and 1,074 lookups refused after the lie had ended; 2 of 2 at 400,000 inserts/h, not at 30,000. Depends on spare CPU (`LOOKUP_RATE`) |
| K19 | `k19_stale_overload_advice.py` | 74 and 90 refusals, up to 0.97 s after the lie |
| K20 | `k20_silent_replica_latency.py` | p99 1.05 to 1.08 s, maximum 3 s, against 0.15 s; no timeout at this load |
| K21 | `k21_liars_and_lagging_operator.py` | 171 and 261 of 900 `timed_out` |
| K22 | `k22_failed_connections_refuse_new_reader.py` | Two closed connections refuse 20 of 20 within 40 ms; one closed connection refuses none |
| K26 | `k26_decoding_timeout_on_busy_device.py` | 21 of 100 and 12 of 85 long searches under severe throttling; no lookup, and nothing with steady competing load |
| K27 | `k27_restored_mirror_without_publisher.py` | 10 of 10 refused, 2 of 2. The liar's delay of a rebuild was not tried |

## Recorded histories: 13 runs, 879 faults, 189,153 reads, 29,939 edit requests, 137 imports
The checker caught 5 of 5 planted errors. Power loss is SIGKILL only.

| Promise | Checked | Verdict |
|---|---|---|
| B1, C1, C2 | 3,300 traced lookups, 3 keys: equal sizes, full rank for any three masks, no repeated mask | Held (timing not measured) |
| B2, C7, C8, E21 | 184,935 rows | Held |
| B3, C9, C10, R3, R8 | 156,519 lookups; oldest 29.8 s | Held for lookups; C9 broken for searches (7) |
| B4, C11 | 144,752 | Held for calls that do not overlap; return order broken (8) |
| C17, E1 | 15,092 pinned groups of keys edited together | Held |
| B5, C13, C23, R9, O7 | 121,308 reads under random faults within the limits: no refusal, some took up to 23 s | Broken by directed faults (1, 3 to 6; K18 to K22, K26, K27) |
| C15, C16, C22 | 11,291 coded refusals; directed runs | Broken (3, 4, 6) |
| R1, R2, R6, R7, R12 | 48 multi-disk losses or total kills; 81,133 final keys | Held |
| R4, R5 | 26 partitions | Broken (2) |
| E2; E3 | 9,121 repeats; 1,530 rejections | Held |
| E4; E6 | 20,459 reads; 9,725 conditional edits | Held |
| E11; E18 | 137 imports; 2,976 key histories (456 with declared gaps) | Held |
| S2; S4 | 89,901 hits; 11,658 expected hits | Held; broken (7) |
