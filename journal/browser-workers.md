# Keeping key-dependent work away from the JavaScript client's network

## Problem

One thread made requests, answered pings, parsed rows, ranked titles and ran the application. In the native client, the
time to a ping's reply or to the close separated a short term from a long one with an AUC of 0.8, and the Node.js client
had the same structure. A browser answers pings in another process, but the page's thread still starts each round and
aborts each oversized reply, so a liar could probe when it was busy rendering.

## Options

| Option | Result |
|---|---|
| Decode in a worker, network on the main thread | Not built. Rendering and the application's code still block the network. |
| Network in a worker, decode on the main thread | Not built. Rendering one guide would delay the next round of a concurrent search, and ranking would delay the application's next call. |
| **One worker for each, driven by the network worker** | Chosen. With the page's thread in a 3 s busy loop, a search's four queries left at 8 to 131 ms in Chromium and 19 to 215 ms in Firefox. |

Threads alone are not enough, because the application's next call follows the result. So the result is released a fixed
time after the row verified: 5 ms for a record, and the round delay after a search's last round too.

Wrong first design: start a timer, call the decoder, and await both. libuv waits a whole number of milliseconds from its
latest wake-up, and the decoder's reply is a wake-up, so the timer would carry the decoding time modulo 1 ms. This comes
from reasoning about the event loop, not from a measurement. The decoder now holds its reply until asked. The close has
the same flaw, since `close()` is a message; it sleeps until 2 ms before its deadline and then spins.

A process that exits also closes its sockets, so it stays alive until the time at which `close()` would disconnect.

A first attempt to measure the AUC of the close time was inconclusive: the observer missed 6 to 22 of each 100
connections, which misaligned the labels. The second ran one search at a time on 2,173 guides, behind seven HTTP/2 proxies
in one process. They released each round's replies together, then pinged continuously and timed the first close. The terms
were `flu` and a question of 12 words; the load average was 60 to 190.

| AUC of close time / longest ping | f65740c | Two workers |
|---|---|---|
| A new process for each search, 100 of each term (standard error 0.04) | 0.51 / 0.52 | 0.47 / 0.50 |
| One warm process, 150 of each (0.03) | 0.50 / 0.46 | 0.49 / 0.55 |
| Median longest ping of the warm process | 12 ms | 4 ms |

No value differs from chance, the old client's included: the 0.8 was the native client's, and did not reproduce in
Node.js, where the times spread over 3 to 12 ms between their quartiles. Without a positive control this shows no large
leak, and no improvement either. The tests therefore assert structure and lower bounds, not distributions.

## Cost

Node.js 20, 2,173 guides, three alternating runs at a load average near 100, floor in memory:

| | One thread | Two workers |
|---|---|---|
| `createClient` and first lookup, CPU | 132, 135, 142 ms | 286, 275, 309 ms |
| The same, elapsed | 143, 130, 129 ms | 234, 224, 242 ms |
| Later lookups, CPU, mean of 200 | 8.2, 8.0, 8.1 ms | 10.1, 9.8, 10.8 ms |
| The same, elapsed | 6.8, 7.3, 6.2 ms | 12.7, 12.0, 12.9 ms |
| Resident memory | 96, 97, 96 MB | 123, 122, 126 MB |

All clients of a process share the workers, so the start and the memory are paid once.

## Loading the worker in a browser

A worker file needs a bundler that understands `new Worker(new URL(...))`, cannot come from another origin, and takes its
Content Security Policy from its own response, so the page's `meta` policy would not restrict it on a static host. A blob
URL has none of these problems and saves a round trip. Its price is `worker-src blob:` in a host page's policy.

## Package size

The limit is 220 KB, with about 50 KB reserved for zstd.

| Change | Effect |
|---|---|
| Workers, shipped as separate modules | 147 to 174 KB |
| **Bundle, minify the workers, ship only public types** | 174 to 159 KB |
| `wasm-opt -Oz` | 3.5 KB less, for a 104 MB build dependency; not used |
| `opt-level = "z"` | 1.1 KB less; not used |

The planner, admission and the new search took the package to 251 KB. I blamed the client's own calls of `sort_unstable`,
but most of the sorting code was Zstandard's `qsort` substitute, which the linker exports and nothing calls.

| Change | Package |
|---|---|
| An insertion sort for lists of operators | 249.0 KB |
| Remove the exports of Zstandard's substitutes; `opt-level = "z"` for search, table and serialisation | 231.7 KB |
| No precomputed Ed25519 tables; a literal sample row; no whitespace in the entry points | 220.7 KB |
| Compact SHA-512; minified entry points; `"z"` for four more crates | 211.4 KB |

## Floors

The Node.js floor is a file name, and `v1-TABLE-1234` cut by one character read as 123. Names now end with a checksum,
and format 1 names migrate on first use. In IndexedDB a stored `null` read as 0; anything but a 64-bit `bigint` is now
refused. A failure to open the database means blocked storage and a floor in memory, except `VersionError`. Browsers do
not distinguish a transient failure from a blocked one, so one can also leave a lookup with only the floor in memory.

## The hang of `node.test.ts`

It hung once, and the cause is still unknown. A relay that closed or reset connections at random gave two results on Node 20.20:

- If a reset closely follows a request, Node's HTTP/2 session sometimes reports nothing (38 of 5,409 requests). The
  request's timeout ends it. Listening for the socket's `close` does not help, since the socket still counts as open.
- A wrong lead: 4 of 8 processes spun at exit in `Environment::CleanupHandles`. The relay ran in their main thread. With
  the relay in its own process, all 8 exited, after 924 lookups.

Node's open issue 54918, a deadlock at shutdown, is a candidate. If it recurs, take the stacks with gdb before ending it.

## Rules and constants of release 0.4.0

### Concurrency

Up to 1,024 operations of a client run at once, and
share a deadline; the others wait within their timeout, and yield to newer ones after half of it. A browser starts 32 at a time,
and another whenever one has three replies or has run for 1 s. Operators
can still time the application's own work before its next call. If a worker fails, the running operations reject, and the
next one starts new workers with the client's floor and root documents.
