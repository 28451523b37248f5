# Clients and bindings, after the fixes of F223, F472, F723 and F811

By an independent model tester, on commit afa598e with default options and mostly saturated cores. Causes come from reading the code.
"Fix" is a suggestion. The libraries of release 0.3.0 were not run.

## F841. With a custom store, an operator times the work that follows the application's next call
B1, C4. `clients/custom_store_delays_requests.py`. The documents expose only the work before that call. The application starts its next
lookup, and then spends 100 ms on the previous record if it was found. One operator sees the request 33 ms after its answer for an absent
key, and 133 ms after it for a present one. **A regression from the fix of F811.**

| Case | Area under the ROC curve for one observation |
|---|---|
| A store with only `raiseVersion` | 1.00 and 0.98; 0.95 with 10 ms of work. At peak load on the host, 0.62 to 0.77, and one run timed out |
| Control: the default store | 0.46 to 0.63 in three runs |
| `--thread-pool`: the default store, and four jobs on libuv's pool | 0.98, 0.92 and 0.81 |
| Control: those jobs and no store | 0.51 and 0.67 |
| Either case, with the two worker files from before the fix | 0.51 to 0.54 in three runs |

In Chromium and Firefox, 300 ms of work delayed 28 of 28 requests with a custom store, and none with the default one, which the page uses.
Cause: `refreshState` precedes each operation, and `readRootRecords` is forwarded to the application's thread even if the store lacks it.
Fix: let no request wait for that thread or for libuv's pool. For example, refresh a custom store when an operation ends, and list the
default store's directory synchronously.

## F842. A parent that exits after a fork leaves the floor locked for every client
L2, L13, B5. `clients/exited_parent_keeps_floor_locked.py`. A Python application with a lookup thread becomes a daemon while edits flow.
The child's new client and `tpir get` are refused as `floor_storage` until the child exits. 3 of 3 runs, after 66, 31 and 4 starts;
control (lookups end before the fork) 0 of 300 starts. Cause: the child's copy of the descriptor keeps the `flock`, and the explicit unlock
of F81 never runs. Fix: a record lock, which a child does not inherit, with a mutex for the process.

## F843. One refusal in a Python worker hangs a process pool
L13, C15. `clients/python_refusal_hangs_process_pool.py`. Each worker creates its own client, as documented. A `RefusalError` cannot be
unpickled, so the result thread of `multiprocessing.Pool` dies, and a `ProcessPoolExecutor` ends as `BrokenProcessPool`. 2 of 2; the control,
which catches the refusal in the worker, passed. Fix: define `__reduce__` for the three exceptions.

## F844. A copy of a Python client is a use-after-free
L13. `clients/python_copied_client_is_freed.py`. After `copy.deepcopy` of a dictionary with a client, or `copy.copy`, the next lookup ends
the process with SIGABRT or SIGSEGV: 20 of 20, and one hang. Control: 0 of 15. No wrong record was seen. Cause: the generated class keeps a
raw pointer, which the copy frees. Fix: `__copy__` and `__deepcopy__` return the client, and `__reduce__` raises `TypeError`.

## F845. In Chromium, a burst of 1,000 lookups answers none
B5. `page/browser_burst_times_out_all_lookups.mjs`. With the default timeout on busy cores, 0 of 1,000 in three runs, over HTTP/1.1 and
HTTP/2, although bursts of 300 all succeeded. With the time of 200 or 400 lookups as the timeout, 3 of 5 runs answered none, and the others 97
and 265. Control (eight at a time): 223, 280 and 841. Firefox answered 35 and 530. The page starts no such burst.
Cause: the fix of F472 paces operations only where `setImmediate` exists. Fix: pace them in browsers too.

## Tried without a find
| Subject | Tried |
|---|---|
| Faults | 200 s with 565 edits, 24 root rotations and 22 rounds in which two operators' nodes were killed, terminated or paused; in 80 s of them the two also lied. Node.js, Python, `tpir get` of both releases and two Chromium tabs shared floors and restarted. Of 1,714 lookups and searches, none was wrong, stale or backward, and one was refused, as `decoding_timed_out` (K26) |
| F223 | 1,200 forks of a Rust process with 32 busy tasks and a rotated root key, with and without a floor file. No child hung, was refused or had a lower floor |
| F811, F723 | Their scripts pass, once each. Replays of stored and padded chains were only read |
| Documents | `npm pack`, its installation and the example; the exit codes and extreme options of `tpir get`; odd keys and a 6 MB term in Python |

## Leads
- From reading: while the floor's disk hangs, Node.js starts another read of the root records every 2 s, which may take all of libuv's threads.
- From reading: Node.js and browsers read every root record for each operation, and every client verifies all of them when one is new.
- From reading: a child whose process id equals its ancestor's, as in a new PID namespace, keeps the inherited connections (F132).
- From reading: a starved shard that gets only forwarded queries reports their age to nobody since the fix of F723.
- Python's `from_config_file` rejects a `pathlib.Path`.
- Not tried: Kotlin, the page itself, sizes and retries of requests against keys, cut links, and compiling Rust programs of release 0.3.0.
