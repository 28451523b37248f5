# Finds at 338c9c1: clients and bindings

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

All scripts import `client_test_support.py`, need Python 3.11, and use 100 ports from BASE_PORT.

## 1. A Node.js client at 30 lookups/s collapses into timeouts with seven healthy operators
- Kind: refusal / hang (plain use, no fault). Promises: B5, C13, L11, L12 (25 ms deadline). New (K21 needs two liars; K26 is `decoding_timed_out`).
- Steps: local cluster, edits at the target's 8.3/s, one `tpir-client/node` client, Poisson arrivals of 30 `get`/s for 50 s.
- Expected: all found. Got: about 90% `timed_out` (1221 of 1338; 1352 of 1533), median 31 to 35 s, up to 47 s (beyond the 30 s timeout); 45/s: 95%.
  The repeats also send so many queries that servers shed some (`overloaded`). 20/s passed. Searches weigh more: 7 searches/s plus 7 `get`/s timed out 287 of 336 `get`s. With 50 closed-loop callers: median 4 to 10 s, maximum 29 s.
- Control (no edits): 1521 of 1521 found, median 77 ms.
- Cause: `web/src/workers/decoder-queue.ts:46` makes a batch wait for the *sum* of its jobs' delays (15 ms each, `network-service.ts:20`), so
  one process decodes at most 66 rows/s and a row can wait hundreds of ms. A newer result holds for only 50 ms (`sans_io/lookup.rs:34`,
  MIN_HOLD_TIMEOUT), raises the floor, and `repeatIfOvertaken` (`network-service.ts:117`) repeats everything that waits. Repeats enlarge the
  next batch: positive feedback. The queue never checks the lookup's deadline.
- Fix: do not repeat a lookup that was at the floor when it entered the FIFO decoder queue (the queue already returns in order; order the
  returns instead of comparing with the floor), and make a batch's deadline one preemption allowance plus a small per-job cost.
- Script: `node_concurrent_lookups_livelock.py`

## 2. `fork` during a lookup leaves the floor lock held: every client of that floor file is refused until the child exits
- Kind: hang / refusal (plain use). Promises: L2 and client.md "A process may `fork`", L13, B5. New.
- Steps: Python client with lookups on threads; the main thread opens a `multiprocessing.Pool` (Linux default: fork). The workers never use tpir.
- Expected: lookups continue. Got: within a few pools, all threads block 30 s and get `floor_storage`; so does a separate `tpir get` on the same
  client.toml, for as long as the pool lives. The Rust crate has the same code.
- Control (`spawn` start method): 100 pools, no refusal.
- Cause: `crates/client/client/src/native/floor_file.rs:85,94-99`: every lookup takes `flock` and releases it only by closing the descriptor.
  A forked child shares the open file description, so the lock outlives the parent's close.
- Fix: call `File::unlock()` explicitly in a drop guard (it releases the lock for all copies of the description); read without the lock when no raise is needed.
- Script: `fork_inherits_floor_lock.py`

## 3. One operator kills every client of a Node.js process for good, with HTTP/2 ORIGIN frames
- Kind: crash, unbounded memory. Promises: B5, C13 ("whatever the other two do"), C22, L11. New.
- Steps: operator 1 answers correctly, and also sends ORIGIN frames (170 MB in all). The reader makes 5 lookups/s.
- Got: RSS 1.1 GB, then after about 30 s the network worker dies (`RangeError: Set maximum size exceeded`). Every later call rejects with an
  uncoded `WorkerError` about `worker-src blob:`. Longer origins need more bytes but use more heap.
- Control (same bytes, unassigned frame type): 268 of 268 found, RSS 126 MB.
- Cause: `web/src/workers/http2-transport.ts:63-80` bounds only reply bodies. Node's `onOrigin` adds to `originSet` without a limit.
  `worker-pair.ts:50-56` makes a worker failure permanent for existing clients.
- Fix: `session.on("origin", () => session.destroy())`; better, destroy a session whose socket has read more than its requests allow.
- Script: `node_origin_frames_crash.py`

## 4. One operator exhausts a Node.js reader's file descriptors
- Kind: refusal, unbounded resource use. Promises: B5, C13, C22, L11 (`close` disconnects). New.
- Steps: operator 1 answers correctly, sends GOAWAY after each reply and never closes its side. Sequential lookups, `ulimit -n 1024`.
- Got: one socket leaks for each connection (about 0.55 a lookup). After 1,873 lookups every lookup is `floor_storage` (EMFILE), and the application has no
  descriptors either. 1,019 are still open after `client.close()`.
- Control (the operator closes its side): 2,500 of 2,500 found, 28 descriptors.
- Cause: `web/src/workers/http2-transport.ts:33,57`: a `closed` session is dropped from `#connections`, but Node only half-closes its socket and waits for the
  peer for ever. The 16-session limit, the idle timeout and `close()` miss it.
- Fix: own the socket (`createConnection`), keep it in the list until its `close` event, and destroy it when the session has no stream left.
- Script: `node_half_closed_socket_leak.py`

## 5. Concurrent searches of one client starve and time out, with seven healthy operators
- Kind: refusal (plain use on a long link). Promises: B5, C13, S2. New. All clients (shared `sans_io`); shown with Python.
- Steps: 2,000 titled guides edited at 8.3/s; one client, 10 searches/s, 400 ms round trip.
- Got: 39 of 720 `timed_out` after 30 s while the median is 1.6 s. With the MedQuAD table: 4 of 598 (300 ms, 10/s), 28 of 1,229 (300 ms, 20/s), 10 of 575 (600 ms). `get` was not affected.
- Control (same edits to untitled records, so the index directory stays): 681 of 681, maximum 1.5 s.
- Cause: `sans_io/metadata_fetch.rs:39-42` allows one download at a time for each matrix. A search stays in `AwaitingMetadata` for the exact version
  it chose first (`lookup/versions.rs:102-147`): no fallback (`pin.is_none()`), no restart by the floor, no move to a newer cached version. Once the directory changes faster
  than once a round trip, the backlog grows, and older waiters poll for the slot less often (`RECHECK_AGE_DIVISOR`), so they starve.
- Fix: a lookup whose pin has no version yet should take any cached snapshot at or above its chosen version that five operators serve (or choose again whenever a download ends).
- Script: `search_metadata_starvation.py`

## 6. `close()` in Node.js waits 10 s whatever `timeoutMs` is
- Kind: broken promise (minor). Promise: L11 ("`close` waits at most the timeout"). New.
- Steps: two scan servers paused, `timeoutMs: 2000`, one `get`, `close()`. Got 9.7 to 10.2 s (3 of 3 clients). Control: 250 ms.
- Cause: `sans_io/lookup.rs:211` only raises a request's timeout from MIN_IDLE_TIMEOUT (`request.rs:17`); `lookup-driver.ts:130` waits for all requests.
- Fix: cap a request's timeout at the lookup's deadline (which does not depend on the key).
- Script: `node_close_exceeds_timeout.py`

## 7. Rust: lookups in `buffered` deadlock the whole client on the floor mutex for 30 s
- Kind: hang / refusal (plain use). Promises: L2, B5, C13. New. (journal/key-dependent-work.md rejects a FIFO lock for exactly this reason.)
- Steps: `stream::iter(keys).map(|k| client.get(k)).buffered(16)`, with one more `client.get` in the loop's body; 10 Mbit/s links, default options.
- Got: after 65 and 128 iterations the inner lookup blocks 30 s and is refused as `floor_storage` ("the update timed out"), with an idle, healthy disk.
  It needs answers spread over 20 ms or more; on bare loopback it did not show.
- Control (`tokio::spawn` around each lookup): 500 of 500.
- Cause: `native/floor_file.rs:73`: `update_lock.lock_owned().await` runs in the caller's future. The FIFO mutex is handed to a future that nobody polls,
  and all clones wait behind it. `root_directory.rs:33` has the same shape.
- Fix: queue for the mutex inside a spawned task (or one writer task with a `watch` channel, which also merges the fsyncs).
- Script: `buffered_stream_floor_deadlock.py` (compiles a small program; set CARGO_TARGET_DIR)

## 8. One operator can tell a large record from a small one by the time of the reader's next request
- Kind: leak. Promises: C4 ("never shows in the time of a request"), B1. New (K12 is about late results; N4 excuses only the application's own work).
- Steps: default options; the reader ignores the result and calls `get` again at once. Operator 1 answers last and times the next query.
- Got, AUC from ONE observation (200 samples): 1 MB against 1 byte: Python 0.97 and 0.98 (+1.5 ms), Node.js 0.80 and 0.78 (+0.8 ms). 200 KB: 0.79 and 0.67.
  4 KB: nothing (0.47, 0.48), so it needs a table with a raised `max_value_bytes`. 0 against 50 search hits in Python: 0.54, not significant. Measured on loopback.
- Control (same key in both classes): 0.49 and 0.56.
- Cause: the libraries convert the result after the deadline: `crates/client/bindings/src/client.rs:59` and `results.rs` (RustBuffer, byte by byte);
  `web/src/workers/network-service.ts:120` with `rpc.ts:54` (structured clone, on the network worker).
- Fix: in Node.js transfer the ArrayBuffer, directly from the decoder; in the bindings pad the buffer to `max_value_bytes`, or lift first and then sleep to the deadline.
- Script: `result_conversion_timing_leak.py` (needs an idle core)

## 9. Rust: versions go backwards after a restart if the process changes its working directory
- Kind: backward. Promises: B4, C11, O6 ("relative paths follow the file"). New.
- Steps: `Client::from_config_file("client.toml")`, `set_current_dir(elsewhere)`, `get` returns version 3. Operators 6 and 7 lag, 1 and 2 crash. The same program again
  (its second directory is another temporary one) returns version 2. The floor beside client.toml is never raised, so `tpir get` does not see it either.
- Control (absolute path): the second run waits, as it must.
- Cause: `crates/core/files/src/config.rs:31` keeps the path relative, and `native/floor_file.rs:43` resolves it at every use. The bindings (`client.rs:51`) and `loadConfig` guard against this.
- Fix: `std::path::absolute` in `ClientFactory::create_client`.
- Script: `relative_floor_path_after_chdir.py`

## 10. A steadily busy Node.js client leaks about 0.9 KB for each lookup
- Kind: unbounded memory (minor; plain use). Promise: L11. New.
- Steps: sequential `get`s with no pause of 250 ms. Got 896 and 970 B a lookup on the main heap alone, linear over 3,500 lookups. Control (one pause): 25 B.
- Cause: `web/src/client.ts:116` starts one more `waitForCloseTime` RPC whenever the operation count reaches zero; none settles until the client idles.
- Fix: keep at most one such call pending.
- Script: `node_pending_close_time_leak.py`

## 11. One operator aborts a Node.js reader's whole process with 29 bytes
- Kind: crash (SIGABRT of the application). Promises: B5, C13, C22 ("a malformed reply fails only that endpoint"), L11 (Node.js 20 or later). New.
- Steps: in place of a reply, operator 1 sends an invalid ALTSVC frame and a PRIORITY frame of the wrong length. Found by fuzzing frames.
- Got: `nghttp2_session_mem_recv2: Assertion iframe->state == NGHTTP2_IB_IGN_ALL failed`, at the first contact with that operator; 3 of 3. Control (second frame only): 40 of 40 found.
- Cause: the defect is in nghttp2 1.61.0 inside Node.js 20.20.2 (the installed one); `web/src/workers/http2-transport.ts:63` exposes it to untrusted operators, and worker threads do not contain an abort.
- Node.js 24.16.0 (nghttp2 1.68.1) does not abort, so raising `engines` is a fix too. Finds 3 and 4 do repeat on 24.16.0.
- Fix: filter frames between the TLS socket and `node:http2` (`createConnection` with a Duplex that passes only well-sized frames of types 0-4 and 6-9). That also fixes 3, and owning the socket fixes 4.
- Script: `node_malformed_frames_abort.py`

## 12. A liar that corrupts only quorum answers is never reported, and honest operators are named instead
- Kind: broken promise (capacity; every lookup stays correct). Promise: C16 ("Readers report liars, and other readers then avoid them"); threat-model P5 "until readers report them". New (K17 needs false reports; here the reader is honest).
- Steps: operator 1 flips a bit in quorum answers, answers full queries correctly, and is 10 ms nearer than the others. One reader, 100 lookups/s, 15 s.
- Got: no operator ever advises `suspect=1`; three to five advise against honest operators 4, 5, 6 and 7 in turn, which puts the liar in every quorum.
- Control (it corrupts both kinds): up to six operators name 1. A liar that is the slowest is also reported.
- Cause: `sans_io/lookup/attempts.rs:45-53` judges by the *full* answers present when the first five verify; "missing" counts as wrong.
- Fix: never report an answer that is merely outstanding. Blame needs evidence about the quorum answers, such as statistics over the members of failed and verified quorums.
- Script: `quorum_only_liar_not_reported.py`

## 13. Node.js: a key with a lone surrogate returns another key's record
- Kind: wrong (minor: the table must hold the key with U+FFFD; otherwise a verified `not_found` replaces `invalid_key`). Promises: B2, C15. New.
- Steps: put `guide-U+FFFD`; `client.get("guide-\ud83d")` gives `found`. Control (whole emoji): `not_found`.
- Cause: `web/src/workers/network-service.ts:108` (`TextEncoder`). Fix: refuse with `invalid_key` unless the string is well formed.
- Script: `node_lone_surrogate_key.py`

## Repeats
1: 4 of 4 at 30/s or more. 2: 3 of 3. 3 and 4: 2 of 2 each (Node.js 20 and 24). 5: 2 of 2, and 3 of 3 with MedQuAD. 6: 2 of 2. 7: 3 of 3.
8: 3 of 3. 9: 2 of 2. 10: 2 of 2. 11: 4 of 4. 12: 2 of 2. 13: 3 of 3. Every control exited 0.
