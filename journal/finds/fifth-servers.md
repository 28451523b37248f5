# Finds at f74728f: scan servers, after their fixes

Scripts are in `reproductions/servers/`. No run showed a wrong byte, a lost edit or a backward version.

## F301. One spare replica that cannot hold the table makes every relayout fail

- **Promises:** E21, O7. **Script:** `undersized_replica_blocks_relayout.py`.
- **Steps:** seven operators serve. One adds a replica with too little memory, which stays up, unready. `table relayout` exits
  with 3 after 171 s: "operators [1] ... have not loaded the new layout".
- **Cause:** since F12's fix, `Feed::follow_draft` polls without a table, and `have_loaded_draft` waits for every server that polls.
- 2 of 2; the control passes. **New:** in 0.3.0 the spare aborts and the relayout succeeds.

## F302. A replica added beside shards that advertise one DNS name stays unready (F64 is incomplete)

- **Promises:** C23, O7. **Script:** `shared_name_hides_servers.py`.
- **Steps:** two shards advertise one name and are ready. Add a replica with its own name, as the runbook shows. It loads the
  table, and is still unready after 75 s.
- **Cause:** `monitor_peer` discards a resolved seed as an alias unless its `peer_address` is this server's own. The replica keeps
  one connection to the shared name, which may lead to its own shard.
- 2 of 2 runs (2 of 3 replicas); 0 of 8 replicas in the control. In 0.3.0 such shards never become ready.

## F303. In that layout, `owner suspend` exits with 0 and reaches half of the servers

- **Promise:** O16. **Script:** `shared_name_hides_servers.py --suspend`.
- **Cause:** `list_scan_servers` treats each name as one server.
- 7 of 14 servers in 2 of 2 runs; 14 of 14 in the control. 0.3.0 cannot run the layout.

## F304. One operator's reply to a root poll occupies another operator's scan server

- **Promises:** B5, C13, and "no single operator stops a server". **Script:** `faulty_mirror_occupies_scan_server.py`.
- **Steps:** operator 6 is down. A mock with mirror 7's certificate answers one scan server's root poll, and then repeats the
  reply's HEADERS frame on the closed stream, at about 20 MB/s. That server has two cores of its own and default thread settings.
  Readers send 10 lookups a second, from 12 s later.
- **Result:** medians of 0.9, 10.0 and 11.5 s in three runs, the last with 30 refusals. The control, with a busy loop on those
  cores, had 56 and 102 ms, and 0.3.0 had 55 ms. The script's threshold was lowered from 1 s to 0.5 s after the first of these runs.
- **Scope:** two cores give one I/O thread. With two I/O threads, one run had a median of 190 ms and a p95 of 1.4 s. Larger hosts
  were not tested. At 50 lookups a second the controls failed too, because all other nodes share one core.
- **Cause:** since F61's fix, each scan server keeps a connection to every mirror. It outlives the request and `POLL_TIMEOUT`, and
  nothing limits the frames that it decodes. Frames of an unknown type used as much CPU time.
- **Suggestion:** close a connection that receives much more than its requests' bodies. A connection for each poll, alone, would
  still leave 10 s in every 30. **New** for scan servers.

## F305. Behind a load balancer in 100.64.0.0/10, all readers are one client

- **Promise:** C16; the documents count only a public address as one client. **Script:** `shared_address_proxy_is_one_client.py`.
- **Steps:** 100 reports on 100 connections from 100.64.0.1 name nobody. From 10.64.0.1 they name the operator.
- **Cause:** `ClientId::identify_connection` omits RFC 6598's range. From reading, the delay meters and the link limiter are off
  there too, as they are behind a proxy with a public address, and no setting changes that.
- 2 of 2; the control passes. **New.**

## F306. (minor) A scan server whose disk hangs accepts a revoked key, and stops at a key rotation

- **Promises:** O14, O12. **Script:** `hung_disk_blocks_root_documents.py`.
- **Steps:** block one scan server's fsync, then revoke a key. `owner publish` lists "no reply" for it and exits with 0. After
  25 s the server is ready and accepts the key. After a rotation of the signing key it is unready.
- **Cause:** `adopt_update` writes the file before it applies the update, even if `is_required` is false.
- 2 of 2; the control passes. **New.**

## What held

- Five operators with two shards and two replicas, each node under `RLIMIT_DATA` of 2.5 GB, 30,000 edits an hour: a shard that
  lags by 3 s with restarts or relayouts, and pauses of 1 to 8 s. Five runs with warm, cold and browser readers had no refusal and
  no violation in 3,425 answers. The checker was `tpir bench`'s, not an independent one.
- A faulty mirror's silence, `103` responses, empty DATA frames, SETTINGS flood and false lengths: no exit, and under 60 MiB.
- A server that cannot hold the table logs both sizes and stays up.

## Not tested

- The fixes of F246, F248 and F250 were not in this commit, and F150, K17, K23, K24 and K37 were open.
- F55, F57, F58, F62, F65, F68, F71, F72, F97 and F108 were only read: no slow, cancelling or malformed reader ran, and no
  link of limited bandwidth (F66). F56, F59, F67, F69, F70, K16 and K28 were not examined.

## Leads, from reading only

- F304's reply against mirrors and publishers, which connect to other operators' mirrors too.
- `reserve_memory` uses the newest geometry, so for 30 s after a relayout to narrower rows, queries at the old layout are undercharged.
- An expired `public_identity` makes a publisher unready. If all share it, `find_successor` finds no replica for a handover.
- One certificate in `previous.crt` that is not valid yet may make `revoke-certificate` refuse the whole file.
- A chain padded to over 32 KiB with unverified old documents passes `may_be_trimmed`, and so may lack root rotations.
- `list_other_shards_versions` takes `oldest` from the most advanced replica, which may have just restarted. Two runs showed no refusal.
- A scan server never repeats a failed write of `deployment.root`, and a damaged one stops its start.
