# A link in 2.5 s and a tap in 0.7 s on a slow phone

## The floor

Slow 4G carries 193 KB/s of payload down and 90.5 KB/s up, with a round trip of 150 ms. The sizes are those of 2M x 4 KB of text.

| Step of a link | Bytes | Time |
|---|---|---|
| TCP, TLS and the page: three round trips | 2 KB up, 12 KB down | 500 ms |
| The request for everything that the page names: one round trip | | 150 ms |
| The view, the seven keys and the directory | 71 KB down | 370 ms |
| The script, and the code that verifies and seals | `C` down | `C` / 193 KB/s |
| Five sealed masks, and one round trip. The dictionary (23 KB) and the renderer (52 KB) fit in the idle downlink | 41 KB up | 600 ms |
| The row | 25 KB down | 130 ms |
| **Five round trips, without any computation** | | **1,750 ms + `C` / 193 KB/s** |

With 100 ms for the scan, the sealing and the decoding deadline, 2.5 s leaves `C` = 125 KB. At the start it was 345 KB gzipped.

A day later the code is cached, but the keys and the directory are new. The view names them, so they follow it by a round trip: 1,900 ms, or
1,750 ms if the page named them. Only an upload during the directory's download could reach 1.5 s.

| After the click | Up | Down | Slow 4G | 12 Mbit/s, 5 up, 50 ms |
|---|---|---|---|---|
| A tap with five masks | 41 KB | 25 KB | 730 ms | 135 ms |
| A tap with two | 16 KB | 25 KB | 460 ms | 95 ms |

After 4 s without traffic both ends restart slow start with 14.5 KB, which adds up to a round trip in each direction.

## Result

Commit c1e7c556 alternated three times with this work, before the last fix of the early masks, on 32 vCPUs without GFNI. The figures are the
range of three medians, of three visits before and five after. A scan of the records took about 0.45 s there, which no change to the page can remove.

| Seconds | Before | After | Target |
|---|---|---|---|
| Link, empty cache | 5.34 to 5.55 | 3.54 to 3.68 | 2.5 |
| Link, a day later | 3.57 to 3.75 | 2.74 to 2.80 | 1.5 |
| Submit to results | 1.34 to 1.48 | 0.87 to 0.95 | 0.8 |
| Tap to guide | 1.62 to 1.64 | 1.05 to 1.10 | 0.7 |
| Fast link: link; tap | 1.93 to 2.06; 0.92 to 0.96 | 1.32 to 1.47; 0.67 to 0.72 | 0.8; 0.25 |

Every target is missed. `C` is now 220 KB, so the floor of a link is 2.9 s. "A day later" also downloads the dictionary, which a real browser would still have.

## Each change alone

[`build-variants.sh`](../experiments/phone-loading/build-variants.sh) builds the page without one change at a time. Nine variants ran at once on that
host, in three single visits each, so a gain is the difference of two medians with about 0.2 s of noise.

| Without | Measure | Seconds | With everything | Gain |
|---|---|---|---|---|
| One connection: `credentials: "omit"` made Chromium open a second one to the page's own origin | Link | 4.63 | 3.78 | 0.84 |
| A separate search module (266 KB instead of 198 KB) | Link | 4.47 | 3.78 | 0.68 |
| The parts requested while the module loads | Link | 4.36 | 3.78 | 0.58 |
| The view passed from the page to the client | Link | 4.35 | 3.78 | 0.57 |
| Brotli | Link | 4.24 | 3.78 | 0.45 |
| Hashed names | Repeated link | 2.57 | 2.41 | 0.15 |
| Deadlines that fit the device | Search | 1.23 | 1.07 | 0.17 |
| Three masks early | Search; tap | 1.43; 1.63 | 1.07; 1.36 | 0.37; 0.27 |

Not measured alone: the query that does not wait for the dictionary (26 KB, or 0.13 s by calculation), and the inline style sheet. As a file
it arrived behind the module in some visits, and held back the script and the first paint by 1.1 s.

## Wasted scans

[`measure-wasted-scans.mjs`](../experiments/phone-loading/measure-wasted-scans.mjs) ran 20 visits of which half had no tap, alternately, with GFNI. The scan servers
took 578, 318 and 306 ms of CPU time for each visit without early masks, and 406, 436 and 428 ms with them. The first figure followed the relay's start.
The others give 37 to 40% more, which is why a relay turns them off at half of the backlog at which it sheds.

## The module's size

| Lookup module | Gzip | Brotli | Kept |
|---|---|---|---|
| The whole module at the start | 323 KB | 266 KB | |
| With early masks and the other new code | 333 KB | 273 KB | Yes |
| Without the search code | 245 KB | 204 KB | Yes |
| Panics as traps | 241 KB | 201 KB | Yes |
| Their source locations zeroed | 237 KB | 198 KB | Yes |
| `wasm-opt -Oz`, from 245 and 204 KB | 243 KB | 203 KB | No: 110 MB of tools and 20 s for each module |
| `opt-level = "z"` or `"s"` for every crate, from 241 and 201 KB | 247 or 259 KB | 206 or 212 KB | No |
| An inlining threshold of 0 or 45, from the same | 251 or 248 KB | 209 or 205 KB | No |

The rest is spread thinly: with Brotli, the relayed path takes 21 KB, the lookup and the direct path over 30 KB, X.509 13 KB, Zstandard 9 KB and data 12 KB.
The package keeps one module, because `wasmUrl` names one file, so an application's bundle has not become smaller.

## Wrong guesses

- That compiler options would remove a tenth of the module. Every variant was larger.
- That masks which leave "after the last reply" leave at a time independent of the term. They were sealed while the ranking ran, and on one core an
  independent tester measured a shift of 3 ms (z = 4.9). They now leave before the ranking starts, which costs a search about 25 ms. The same test then gave z = 0.9.

## Not yet tried

- Three masks during the directory's download in a link. By calculation it gains 0.15 s, or 0.27 s a day later, for a second row of 25 KB.
- The view inside the relay's reply for the page, which would save a cached visit one round trip.
- A first module without the direct path and the decoder. By the profile it would take about 140 KB, which is still too much.
