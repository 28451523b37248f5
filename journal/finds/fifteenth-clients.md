# Clients, after the fixes of F812 and F845

By an independent model tester, on commit 7555a81. Causes come from reading the code. "Fix" is a suggestion. "Without the limiter" is the
same browser library with `StartLimiter` removed, which stands in for the former one. Privacy was checked only by reading.

## F991. A lookup inside the loop over `buffer_unordered` gets the stream's lookups refused
B5, C13. `clients/rust_suspended_stream_starves_lookups.py`. Edits flow, the round trip takes 40 ms, and the cluster is healthy. The lookup in
the loop's body takes 3, 3.5, 5.4, 8.2, 12.3 and 18.6 s. The stream's lookups are then refused as `timed_out` or `floor_storage`.
4 of 4 runs, two of them with the script. In the control, which spawns each lookup, the slowest took 0.3 s. It is no regression:
ce1b961 failed in 2 of 2 runs, and release 0.3.0 in 2 of 2, with the symptom of F86. `buffered` took up to 9 s, without a refusal.

Cause: the stream polls nothing while the body runs. Its overtaken lookups reserve the floor, and `Reservation::renew` keeps a reservation
for half of its lookup's age without a poll. Each wait adds to that age. Fix: cap that term, or grant it only during decoding.

## F992. The browser's start limiter times out lookups that need no CPU time
B5. `page/waiting_lookups_time_out_browser_lookup.mjs`. **A regression from the fix of F845**, whose entry names the delay but no refusal.
It needs hundreds of concurrent operations, so a reader of the page does not meet it.

| Case | With the limiter | Without it |
|---|---|---|
| One lookup behind 200 that wait for `minVersion`; timeout 5 s | `timed_out`, 3 of 3 runs | Answered in 1.8 s |
| Control: behind 16 | Answered in 0.3 s | Not run |
| 300 lookups, two silent operators and one that is 1 s late; timeout 8 s; one run | 76 `timed_out` | 4 `unavailable` |

Cause: an operation that only waits keeps its permit for 1 s. A newer one is demoted just after the older ones, and stays behind them.
Fix: release the permit when an operation backs off, and grant more permits while the worker is idle.

## Timeouts
- `timeoutMs` is the "time after which a lookup is refused". Only `docs/protocol.md` says that a result may return 2 s later, and storage may add 2 s.
- No user document says that each round of a search has its own timeout. In a burst of 500 with a timeout of 3 s, searches ended after up to 12 s,
  and after up to 14 s without the limiter.
- With the limiter, bursts of lookups ended at most 0.6 s after their timeout.

## Tried without a find
- 17 bursts in Chromium over HTTP/2, of 201 to 1,000 operations, with edits, latency, and failed or silent operators: no wrong record, lower version or hang.
  The limiter helps a saturated browser: 297 of 500 lookups against 71, and 500 of 500 searches against 173.
- 14 runs of Rust streams: the lookups in the loop's body never returned a lower version. The first stalls take 3 s instead of 1 s, as the entry of F812 says.
- Seed 48 with 30 s of faults, beside ce1b961 on the same eight cores. Both failed: 1,192 lookups were refused while available, against 8,245.
  A run beside lighter load had one such refusal and 85 slow answers. No answer was wrong, stale or backward.
- By reading, a start permit is released before any work that depends on a key, and decoding ends at a deadline that is the same for every key.

## Leads
- A burst of searches in Chromium is refused as `floor_storage` although IndexedDB is healthy: 276 of 500 with a timeout of 3 s, and 2 of 300 with 4 s.
  Without the limiter it was 1 of 1,000, and most others timed out. The store's callbacks probably wait behind the replies.
- Under `accepts_late_results`, a late decoding now delays concurrent results for up to 3 s instead of 1 s.
- Seed 13 did not end within the 80 s allowed for it. Seed 101, Firefox and a slow link were not run.
