# Long-lived clients

`reproductions/clients/long_lived_clients.py` ran for 10 minutes at 30 lookups a second and 8.3 edits a second, with one operator
lying and one down. The cluster and the clients shared four cores of a busy host.

| Run | Result |
|---|---|
| Rust and Node.js, files in memory | 18,000 of 18,000 each. Memory went from 3.3 to 4.4 MiB, and from 83 to 94 MiB |
| All six kinds at once, files on disk | Python and Kotlin: 18,000 of 18,000, with level memory after 4 minutes. Rust: 80 timeouts. Node.js: 5,190 refusals. Chromium and Firefox stopped responding, above 1 GB |
| All six at once on eight idle cores, files on disk, after the fix of F471 | 18,000 of 18,000 each, but for one `decoding_timed_out` in Firefox (K26), which fails the script |

From the second fifth of the last run to its last fifth, memory went from 4.8 to 5.9 MiB in Rust, 12.4 to 12.4 in Python, 120 to 121 in
Kotlin, 85 to 92 in Node.js, 293 to 313 in Chromium and 364 to 368 in Firefox. That is within the script's limit, but Rust, Node.js and
Chromium had not levelled off.

To look for a leak, the same set-up ran at 50 lookups a second, and measured the live heap after every 3,000 of 24,000 lookups. None was refused.

| Client | Method | First and last sample |
|---|---|---|
| Rust | A counting allocator | 10,562 and 10,586 KiB. Resident memory rose from 8 to 21 MiB meanwhile, so that growth is not live data |
| Node.js, network worker | Heap snapshots | 10,073 and 11,452 KiB, level from 15,000 lookups. In a run of 36,000, the steady part of the growth was compiled code |
| Chromium, network worker | JavaScript heap after a collection | 954 and 982 KiB. The browser's own memory and the WebAssembly memory were not measured apart |

A slow disk alone ([F471](../bugs/F471-slow-floor-storage.md)) and a lack of CPU time alone
([F472](../bugs/F472-client-without-cpu-time.md)) each cause a failure like that of the second run.

## 31 lookups a second under CPU starvation

Three short load tests had stopped at that rate. A generator that was suspended for half of the time, at 60 lookups a second,
reported 32 a second over 2 s and 57 over 20 s. The longer deadlines of K26 add up to 1 s of latency, and a short run counts no answer
after its end. Lookups are not serialised.
