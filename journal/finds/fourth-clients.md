# Clients and scan servers, after the fixes

All finds are on commit 26cb810, with default options. Scripts are in `clients/`.

## F221: one Node.js client returns a lower version after a higher one
- Promises: B4, C11. A regression from the fix of F76.
- Steps: one client runs concurrent lookups of an edited record, with seven honest operators and up to 120 ms of jitter. The application's
  thread is busy for 200 ms in every 450 ms. It receives "version 80 (revision 78)" after "version 81 (revision 79)".
- Cause (from reading): the floor orders only the network worker's replies. `ResultReceiver.receiveResult` then waits for the result on a second
  port. A result at V + 1 that was held for a lookup at V is already on the application's thread. After a busy period that thread reads both
  replies before the result at V, so V + 1 resolves first. Browsers run the same code, and so does a lookup that waited for a search; neither was run.
- Fix: resolve operations in the order of the network worker's replies.
- Showed: 35 of 3,243 and 59 of 3,247 results; with 100 ms in every 250 ms, 22 of 1,258 and 1 of 1,216. None with 40 ms in every 100 ms and half the jitter.
- Control (no busy periods): 0 of 5,761. 0.3.0 has one port. It refuses nearly all of this load (F77), with 0 of 168 results out of order.
- Script: node_busy_thread_returns_lower_version.py

## F222: after one 5 s pause, a busy Rust client times out over half of its lookups for as long as the load lasts
- Promises: B5, C13, L2. A regression from the fix of K18.
- Steps: one client starts 600 lookups a second at a 500 ms round trip. Its links pause once for 5 s. From 30 s to 67 s after the pause,
  12,567 of 22,200 lookups are `timed_out`, with seven healthy operators.
- Cause: `await_metadata` puts every lookup that is 500 ms old before its first query into the backlog, which admits 128. The age includes the
  wait for one of the 1,024 permits, and lookups keep their permits in the backlog. Once there is a queue, every lookup is that old, so the client
  completes 128 for each round trip (measured: 255 a second). Any higher arrival rate keeps the queue.
- Fix: exclude the wait for a permit from the age, or raise the limit as queries succeed.
- Control (no pause): 22,200 of 22,200. The client of 0.3.0 recovers within 5 s, with no timeout.
- Script: rust_backlog_limit_never_recovers.py

## F223: an idle runtime or a `fork` blocks the floor file of every clone for good
- Promises: B5, L2, and "A clone works on any runtime". The fixes of F81, F86 and F135 are incomplete.
- Steps, `runtime`: a thread with a current-thread runtime takes the first of 16 lookups, drops the rest and becomes idle. Every lookup on another
  runtime is refused as `floor_storage` after 30 s. `fork`: the process forks while other tasks look up records. Of 60 children with new runtimes,
  12 were refused so in both of their lookups, and 2 returned nothing in 70 s.
- Cause: `StorageQueue` is one fair tokio mutex for all runtimes and processes. It is granted to a task of the idle runtime, whose timeout does not
  run either, or the child inherits it locked. The two silent children probably inherited another lock, such as the session's; that is unconfirmed.
- Fix: one queue for each process and runtime, as for connections, or a thread that is started again after a `fork`.
- Controls (all lookups finish first): 1 of 1 and 60 of 60. 0.3.0 fails earlier, through F135.
- Script: rust_idle_runtime_blocks_floor_queue.py, and the same with the argument `fork`

## F224: a synchronous Rust program's lookups take 1 s instead of 25 ms
- Promises: C4's deadline, and the 250 ms target. A regression from the fix of K26.
- Steps: `runtime.block_on(client.get(key))` on a current-thread runtime, with 200 ms between calls. From the third call each takes 1,024 ms.
  With 30 ms between calls each takes 300 ms.
- Cause: the task of `StallMonitor::record_stalls` is still asleep when `block_on` returns. It wakes in the next call and records the whole pause as
  a stall, although nobody was sampling. The deadline then multiplies the application's own time between calls by ten.
- Fix: record a sample only if `sampling` is still alive after the sleep.
- Showed in 2 of 2 runs. Control (pauses inside the runtime) and 0.3.0: 24 ms.
- Script: rust_idle_runtime_counts_as_suspension.py

## F225: a busy Node.js process that shares its floor is refused for as long as the load lasts
- Promises: B5, C13. The fix of F184 is incomplete.
- Steps: two processes use one `client.toml`, at 8 edits a second. One starts 20 lookups a second. The other starts 100 a second, and once 300
  together. It was refused in 3,798 and 3,112 of 4,800 lookups, mostly as `timed_out`. At 150 a second without a burst: 5,050 of 6,001.
- Cause (from reading): since F74 the floor is checked after the decoder's batch. Once a batch and its queue take longer than the interval
  between edits, the other process overtakes all of it. It repeats with the newer lookups, and takes longer still.
- Control (separate floors): 4,800 of 4,800, median 85 ms. Not run on 0.3.0, which fails at 30 a second (F77).
- Script: node_shared_floor_livelock.py

## F226: a Node.js client takes its own work for suspensions, and needs 9 s for a lookup
- Promises: C4's and L12's deadlines, and the 250 ms target. No lookup was refused. A regression from the fix of K26.
- Steps: 30 lookups and 14 searches a second, without a fault. The median is 8.5 to 9.2 s and the maximum 24 s, while the process uses 0.4 cores.
  Four concurrent searches take up to 3.4 s, against 0.95 s in 0.3.0.
- Cause: the end of a batch releases many operations together, and each search also runs `measureRoundDelayMs` on the network worker.
  `StallMonitor` counts that work as stalls and adds up to 1 s to every batch, which makes the next batch larger. In a copy whose allowance is
  always 0, the median was 265 ms. The host was busy, and may have contributed stalls.
- Showed in 3 of 3 runs. Control (one search at a time): median 88 ms.
- Script: node_concurrent_searches_delay_lookups.py

## F227: with a floor file, a burst makes one Rust client refuse most of its lookups
- Promises: B5, L2. A regression.
- Steps: 4,000 lookups a second for 5 s, at 8 edits a second, on three cores shared with the cluster. Of 20,000, 18,133 and 15,134 were refused,
  over half of those as `floor_storage`, with a healthy disk.
- Cause (from reading, not isolated): a verified result now holds no permit, so the queue for the floor file has no limit. On a busy runtime
  `MAX_READING_AGE` sends each result through that queue up to three times. Newer versions overtake it meanwhile, and it repeats without a permit.
- Fix: let one reading serve all results that wait.
- Controls: no refusal without `floor_file` (12 s), or with the client of 0.3.0 and the file (17 s). These and the first run used an equivalent
  load program; the script itself ran once, and its `--control` has not run. Depends on the CPU.
- Script: rust_floor_queue_collapses_after_burst.py

## Seen once, without an id
- Python raises `UnicodeEncodeError` for a key with a lone surrogate. The changelog says `invalid_key`.

## Tried, and held
- `faults/random_faults.py` with its own checker: seed 7, 120 s, two shards and two replicas, scan servers under a 2 GiB data limit.
  No violation in 1,529 lookups, 292 searches, 1,480 edits, 14 relayouts and 28 faults.
- Python with 8 to 200 threads and a value limit of 1 MiB, which is the largest padding: 6,000 of 6,000 lookups.
- Read without a find, and not run: shares across an operator's replacement (K14, K28), whether liar evidence or reservations depend on the key,
  the scan servers' memory accounting (F55 to F58, F68), and the versions that shards claim (F63).

## Not tried
- Browsers, Kotlin, any measurement of timing against keys (F76), hostile clients against scan servers, and K16.
- `wait_until_idle` probably never returns while a request is outstanding on an idle runtime, or was at a `fork`.
- Node.js has no limit on concurrent lookups. One burst of 3,000 timed out 2,434 with a floor directory, and none without (seen once, on a busy host).
- A proxy with a public or 100.64.0.0/10 address is one client, so its readers can name no liar and show no link delay.
- Node.js's frame allowance grows without a limit while a connection always has an open request.
- On a paced link, metadata replies count as query memory, so they may shed queries.
