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

## The first round

Commit c1e7c556 alternated three times with this work, before the last fix of the early masks, on 32 vCPUs without GFNI. The figures are the
range of three medians, of three visits before and five after. A scan of the records took about 0.45 s there, which no change to the page can remove.

| Seconds | Before | After | Target |
|---|---|---|---|
| Link, empty cache | 5.34 to 5.55 | 3.54 to 3.68 | 2.5 |
| Link, a day later | 3.57 to 3.75 | 2.74 to 2.80 | 1.5 |
| Submit to results | 1.34 to 1.48 | 0.87 to 0.95 | 0.8 |
| Tap to guide | 1.62 to 1.64 | 1.05 to 1.10 | 0.7 |
| Fast link: link; tap | 1.93 to 2.06; 0.92 to 0.96 | 1.32 to 1.47; 0.67 to 0.72 | 0.8; 0.25 |

Every target was missed. `C` was 220 KB, so the floor of a link was 2.9 s. "A day later" also downloaded the dictionary, which a real browser would still have.

### Each change alone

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

### Wasted scans

[`measure-wasted-scans.mjs`](../experiments/phone-loading/measure-wasted-scans.mjs) ran 20 visits of which half had no tap, alternately, with GFNI. The scan servers
took 578, 318 and 306 ms of CPU time for each visit without early masks, and 406, 436 and 428 ms with them. The first figure followed the relay's start.
The others give 37 to 40% more, which is why a relay turns them off at half of the backlog at which it sheds.

### The module's size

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

### Wrong guesses

- That compiler options would remove a tenth of the module. Every variant was larger.
- That masks which leave "after the last reply" leave at a time independent of the term. They were sealed while the ranking ran, and on one core an
  independent tester measured a shift of 3 ms (z = 4.9). They then left 20 ms before the ranking, which cost a search about 25 ms. The same test then gave z = 0.9.

## The second round

The page of b9eb5a20 alternated three times with this work, on eight Zen 5 vCPUs with GFNI, where a scan takes about 30 ms. Other work kept 31, 28 and 14
of the host's 32 vCPUs busy in the three runs. The scan servers were those of b9eb5a20, and the new page's relay was a development build. The figures are
ranges of three medians. The old page had three visits with four browsers at once, and the new one five visits with two, which favours it by about 50 ms.

### Result

| Seconds | Before | After | Target |
|---|---|---|---|
| Link, empty cache | 3.25 to 3.30 | 2.46 to 2.49 | 2.5, met |
| Link, a day later | 2.14 to 2.21 | 1.71 to 1.73 | 1.5 |
| Submit to results | 0.85 to 0.94 | 0.89 to 0.93 | 0.8 |
| Tap to guide | 0.66 to 0.70 | 0.63 to 0.66 | 0.7, met |
| Fast link: link; tap | 0.93 to 1.09; 0.30 to 0.33 | 0.88 to 0.90; 0.27 to 0.29 | 0.8; 0.25 |

Nothing on a tap's path has changed, so its difference is noise. The link's margin is 10 to 40 ms, or 2 to 8 KB of code.
A later run of three visits, with the scan servers on a development build too and a renderer that had grown by 1 KB, took 2.53 s for a link and 0.67 s for a tap.
Three runs of a release build of 90d172aa took 2,495, 2,478 and 2,475 ms for a link, and 0.77 to 0.87 s on the fast one. `docs/performance.md` has the release's figures.

### Where the time goes

The measured times are from the waterfalls of the third run on the slow link. A limit is the step's bytes and round trips alone. The shares are estimated from both.

| Step | Measured ms | Limit ms | Computing | Sending | Waiting |
|---|---|---|---|---|---|
| **Link:** TCP, TLS and the request for the page | 500 | 485 | 3% | 7% | 90% |
| The page, the script and the module, 174 KB | 980 | 900 | 0% | 92% | 8% |
| The view, the keys and the directory, 69 KB. Three masks start to upload | 330 | 355 | 0% | 100% | 0% |
| The renderer and the dictionary, 84 KB. Two masks upload, and the operators scan | 455 | 435 | 0% | 96% | 4% |
| The row, the decoding deadline and the drawing | 195 | 125 | 15% | 64% | 21% |
| **The whole link** | **2,460** | **2,300** | **2%** | **75%** | **23%** |
| **Tap:** sealing two masks | 12 | 0 | 100% | 0% | 0% |
| 16 KB up, a round trip, the scan, and 24 KB down with a restart of slow start | 579 | 455 | 5% | 53% | 42% |
| The decoding deadline and the drawing | 63 | 0 | 30% | 0% | 70% |
| **The whole tap** | **654** | **455** | **9%** | **47%** | **44%** |

The first round's floor took the steps in sequence. With the upload hidden, a link is bound by the sum of its downloads, so a small first module that only seals
would gain nothing: the rest would still precede the row. Only bytes that move behind the guide count.

### Each change alone

Four variants ran at once, in three visits each, with the host fully busy. Two copies of the same build differed by 10 ms, but a difference under 50 ms may be noise.

| Without | Link, 2,594 ms with everything | A day later, 1,734 ms |
|---|---|---|
| Deferred code: 56 KB follow the guide | +280 | |
| A query that starts during the directory's download | +230 | +300 |
| The parts' hashes in the page's reply | +130 | +190 |
| Operands separated from instructions: 136 KB instead of 150 KB | +60 | |
| The module's request in the page's first packet | +20 | +90 |
| Workers that start while the module loads | +20 | +30 |
| The workers' source in the page, measured later against 2,527 ms | +30 | |

### Masks after a search

The margin of 20 ms before the ranking was no guarantee on a slow core. No browser says when a request has left, so the only evidence is the start of its reply.

| Option | Search on the slow link | Chosen |
|---|---|---|
| The masks follow the search's rows, and the ranking waits for their reply | About 0.45 s longer, by calculation | No |
| They follow the search's queries, while the uplink is idle | 1.03 s in one visit. The reply's headers came behind the scan, in a TLS record of 16 KB | No |
| The same, and the relay sends the headers before the scan | 0.89 s. The ranking waits 90 to 150 ms for them | Yes |
| They leave at a deadline after the results are drawn | About 0.77 s, by calculation | No: a page cannot tell when drawing has ended, so it is a margin again |

The chosen rule is why a search misses its target. Of its 885 ms, 130 precede the query, 610 are the two uploads and a round trip, and 145 are the ranking's deadline.

### The module

| Option | Brotli | Kept |
|---|---|---|
| One module, as before | 199 KB | |
| Code that only `run_deferred_code` reaches moves to a second part, which shares the memory and the table | 152 KB | Yes |
| Only the functions that one lookup ran | About 128 KB, by a trace | No: a stale trace would slow the page silently, and a rare record could cause a request |
| A second, purpose-written client | Not built | No: it would repeat the rules for keys, roots and the floor |
| Functions in the order of their names; traps for allocation failures and lock contention | 150 KB | Yes |
| The most called functions first; locals in the order of use; `wasm-opt -Oz` | Within 1 KB | No |
| Seven streams for instructions and operands | 136 KB | Yes. Unpacking took 12 to 23 ms on the busy host, and overlaps the keys' download |

### The advice under load

`tpir bench` offered 5, 50, 400 and 3,000 lookups a second for 10 s each, to the cluster of b9eb5a20, which then served about 470. The view turned early masks off
about 1 s into the third stage, kept them off without flapping, and turned them on 30 s after the load had ended. No page took part in that run.

### Wrong guesses

- That requests arrive in the order of the calls of `fetch`. Chromium's cache reordered them, and the keys came behind the directory, which removed the overlap.
- That a preload at the top of the page leaves early. The whole page was one TLS record, so the browser read none of it until its end.
- That separating operands would gain 5% at most. The local variables' indices alone gave more.

## The third round

The page of 7faba1b9 alternated with each variant on four Zen 5 vCPUs, which it shared with the cluster, while the host's load average was over 100. A visit's
total varied by about 50 ms there, which hides every gain below. The figures are therefore medians of single steps, from 4 to 8 visits with timestamps in the page and its workers.

| Change | Step | Before, ms | After, ms |
|---|---|---|---|
| Fixed text is drawn once while the page waits | From the result to the guide's frame | 14 to 24 | 10 to 14 |
| | The same with a quarter of the CPU | 62 | 42 |
| | From the result to the frame with the hits | 21 to 25 | 16 to 18 |
| | From Submit to the network worker. The first formatting of a byte count was probably most of it | 19 to 21 | 4 |
| The floor's database is created while the module loads | Reading the floor in a first visit | 24 to 36 | 17 to 19 |
| The floor is read before the view has arrived | From the view to the lookup's start, a day later | 34 to 44 | 9 |
| One copy of the English messages | 1.8 KB of a first visit, by calculation | 9 | 0 |
| The search's reference workload runs three times at the load, not once | The run that precedes a search | 9 to 11 | 7 to 8 |

The round delay is 25 ms instead of 50 if the workload takes under 3.1 ms, which would save a search 50 ms. On that host it did so in 1 search of 16 after the change, and in none of 16 before.

| Rejected | Result | Reason |
|---|---|---|
| `opt-level = 3` for `tpir-search` | The workload's runs took 5.5 to 11 ms, against 6.4 to 14 | The package grew from 322 to 346 KB, and its limit is 350 |
| A device allowance in steps of 10 ms | 10 ms for a guide and 40 ms for a search, by calculation | A first ranking took 28 ms and at most 52, and its deadline would be 65 to 90 ms. A record took 8 and at most 25. A miss is a refusal, and the reader's repetition is visible |
| The directory's request after `scheduler.postTask`, not after a timer | It followed the keys' request by 82 ms, against 89 | Long tasks delay it, and not its priority |
| The same request when parsing ends | 15 ms against 141, but the guide after 1,842 ms against 1,819 | A day later the upload is the limit, and not the directory |
| The warm-up as soon as the renderer has loaded | A day later, the query left about 80 ms later on the fast link | It now follows the start of the lookup |
| Other parameters for Brotli | At most 0.2 KB | |

### What the missed targets would need

- **A day later.** The keys arrive after four round trips, at about 700 ms. Five masks then upload for 450 ms, and the row follows 305 ms later. That is 1,455 ms without the page's computation or
  deadline. Only a page that is used from the cache, and that gets the view together with the keys, can meet 1.5 s.
- **A search.** The two uploads and a round trip take 610 ms, and the two deadlines 200 ms with a round delay of 50 ms. With 25 ms, the sum leaves 40 ms for everything else.
- **A tap on the fast link.** A copy of the emulator in which the relay does not restart slow start gave 246 ms against 295, and 594 ms against 663 on the slow link, in five visits each.
  That models `net.ipv4.tcp_slow_start_after_idle = 0`. It is a setting of the host, which the relay does not make, so the published figures keep Linux's default. No real socket was measured.

## Not yet tried

- A page that is used from the cache. It would delay a fix of its code by a visit.
- The view in the page's reply, which would save a round trip if the keys and the directory are cached.
- Brotli for the page itself would remove 3 KB, or 15 ms of a link. `tpir web export` would need an encoder.
- The script and the renderer both have the code that draws a title, which is 10 KB before compression. A shared file would save a link about 20 ms.
- A renderer in two parts. Plain text would gain about 0.1 s, and Markdown and HTML would lose more.
