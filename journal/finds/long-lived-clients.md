# Long-lived clients

`reproductions/clients/long_lived_clients.py` ran for 10 minutes at 30 lookups a second and 8.3 edits a second, with one operator
lying and one down. The cluster and the clients shared four cores of a busy host.

| Run | Result |
|---|---|
| Rust and Node.js, files in memory | 18,000 of 18,000 each. Memory went from 3.3 to 4.4 MiB, and from 83 to 94 MiB |
| All six kinds at once, files on disk | Python and Kotlin: 18,000 of 18,000, with level memory after 4 minutes. Rust: 80 timeouts. Node.js: 5,190 refusals. Chromium and Firefox stopped responding, above 1 GB |

The second run was probably short of CPU time, and the browsers' network inspection was on. Neither cause has been confirmed. No
browser has completed 10 minutes; both answered 600 of 600 lookups in 20 s.

## 31 lookups a second under CPU starvation

Three short load tests had stopped at that rate. A generator that was suspended for half of the time, at 60 lookups a second,
reported 32 a second over 2 s and 57 over 20 s. The longer deadlines of K26 add up to 1 s of latency, and a short run counts no answer
after its end. Lookups are not serialised.
