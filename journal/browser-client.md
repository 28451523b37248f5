# The browser client

## Problem

Run the Rust client in a browser within 200 KB gzipped and 30 ms of CPU per production-size lookup. All times here are
from a shared 32-vCPU Zen 5 host at a load average of 50 to 160; compare only rows of one table. Production geometry
(26 KB shares, 62 KB answers) came from the `empty_operators` mock.

## Size

The first module was 183 KB gzipped. Calling the host's `String.normalize` instead of linking the
`unicode-normalization` tables brought it to 129 KB.

## Compiler settings

Median of three alternating runs, without DevTools attached. CPU is the sum over Chromium's processes, from `/proc`.
Sizes here are from GNU gzip, which is 9 KB smaller than the zlib output that the site ships.

| Build | Module | In WebAssembly, warm | Renderer CPU, warm | All Chromium CPU, warm | Renderer CPU, first lookup |
|---|---|---|---|---|---|
| **`opt-level = "s"`** | 120 KB | 4.0 ms | 21.4 ms | 40.7 ms | 92 ms |
| `opt-level = 3` | 143 KB | 2.7 ms | 20.0 ms | 39.6 ms | 96 ms |
| `opt-level = 3`, SIMD | 138 KB | 2.2 ms | 20.3 ms | 40.7 ms | 71 ms |

Wrong guess: that share generation and hashing would dominate. They are a tenth of the total; the rest is mostly the
browser's cost for seven `fetch` calls. SIMD would exclude Safari before 16.4 for no gain on warm lookups, so the small
build stays. The 30 ms target holds for warm lookups in Node.js (13.5 to 16.7 ms) and in the renderer. It is missed when
Chromium's network and browser processes are counted, and on a client's first lookup.

## The floor

`localStorage` has no atomic read-modify-write across tabs, so the floor is in IndexedDB. The first driver read it
before and after each lookup. It now reads it once when the client is created, and after each lookup. Five alternating
pairs, elapsed time:

| | Read before every lookup | Read at creation |
|---|---|---|
| First lookup | 261, 240, 218, 134, 119 ms | 121, 141, 130, 210, 127 ms |
| Warm lookup | 44.9, 48.9, 49.8, 41.6, 39.6 ms | 41.2, 45.3, 43.9, 37.4, 35.6 ms |

The cost is one repeated attempt when another tab has passed this tab's version.

## Search latency

A search on a million titles is the slowest thing a reader does: three rounds, 1.4 to 2.1 s on the emulated phone.
Fetching the index root when the search box gets focus would hide one round, since the root is the same for every term.
It was rejected unbuilt: operators would see how long the reader typed, which correlates with the term's length. The page
now connects on load instead; see `readers-page.md`.

The delay that hides the work between rounds was first 25 ms. That work took 0.2 to 3.2 ms in most runs and 9 ms at
worst, which leaves too little margin for a slow phone, so the delay became 50 ms. It now grows from there on a slow
device; see `search-tree.md`.

## First build

On an empty cache with 4 jobs, `web/build.sh` took 310 s, of which 225 s was `cargo install wasm-bindgen-cli`. A
20-line program over the `wasm-bindgen-cli-support` library compiles in 33 s and writes identical files.

## Zstandard

The C library compiles with clang, and the linker drops the encoder. With zstd's default decoder the module was 177 KB
gzipped. Its `thin` feature and the ranked search, added together, left it at 177 KB. The package is 207 KB.

## A first visit on a phone

Chromium's throttling has no handshakes and no slow start, so `npm run measure` now puts a TCP proxy with both in front
of the operators. It drops no packets. Table: 2M x 4 KB of text with about 8 titled edits a second, TLS, release servers on
the same host at a load average of 55 to 440. The reader types for 4 s and chooses for 4 s. Both clients ran at the same
time, 20 visits each. Milliseconds, median / p95:

| | 1.6 Mbit/s, 150 ms: before | After | 12 Mbit/s, 50 ms: before | After |
|---|---|---|---|---|
| Submit to results | 1,431 / 1,517 | 1,112 / 1,381 | 514 / 1,006 | 496 / 698 |
| Tap to guide | 1,339 / 1,540 | 1,185 / 1,270 | 397 / 513 | 299 / 476 |
| Visit, KB | 497 / 497 | 485 / 491 | 497 / 498 | 485 / 486 |
| Cold lookup, from the first packet (284 KB) | 2,029 / 2,263 | 2,028 / 2,201 | 625 / 845 | 587 / 801 |
| Search submitted before the script has loaded | 1,948 / 2,251 | 2,023 / 2,601 | 654 / 1,091 | 650 / 1,090 |

The changes touch neither of the last two rows, so those show the noise. They were measured together, but each acts on
another row:

- **A search uses the version of its cached metadata**, if three operators had nothing newer within 20 s. That saves the
  head round and the diff, two round trips of the first row. With the 30 s lease, results are at most 50 s old. Records
  keep the limit of 3 s, so that a lookup after an edit is no staler.
- **An idle client asks for the diff together with the heads**: one round trip of the second row.
- **The page fetches the records' metadata after the search**, not on load. It then cannot delay a search that is
  submitted in the first second, which this benchmark does not cover, and its later diff is smaller. The network worker
  starts it before ranking; a call from the page would show how long the results took to arrive and render.

The cold lookup misses 0.55 s on the fast link. By calculation, its two handshakes, the metadata in slow start from one
operator, and a query and an answer that each exceed the initial window take about eight round trips, before the scan. Fetching
a fifth of the directory from each operator should save two of them, but needs a protocol change, and was not built.
