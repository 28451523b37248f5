# Keeping key-dependent work away from the network

## Problem

A search ranked its titles on the thread that served its connections. The time of the close, or of a ping
acknowledgment, separated a short term from a long one with an AUC of 0.8 from one observation. Reading the code showed
more of the kind: the row was parsed inside `Lookup::poll`, the term was folded before the first request, and a
malformed row ended a search in the round that read it.

## Options

| Option | Result |
|---|---|
| Constant-time parsing and ranking | Not built. Decompression cannot be made so |
| An I/O thread that the client owns | Not built. It protects pings, but the caller's next request or close still follows the ranking. A load generator has thousands of clients |
| **The lookup ends with a verified row; one later step finds the key** | Chosen. The command line closes its connections without waiting for that step, so it needs no margin |
| **`get` and `search` run the step on the blocking pool, under a fixed delay** | Chosen for the library, whose callers act on the result. It costs 1 to 2 ms for a lookup and 50 ms for a search. It is a margin, not a proof |

The task is awaited only after the delay, so its end wakes nothing on the I/O thread. On a single core the two threads
still compete for the CPU. The AUC was not measured again: the tests check the structure, by occupying the only blocking
thread and by reading a paused clock.

## Order of results

Parsing on another thread lets a lookup at version 13 return before one at 12.

| Option | Result |
|---|---|
| Return through a first-in, first-out lock | Rejected on paper. A future that its owner has stopped polling, as in `buffered`, would block every other lookup forever |
| **Stay registered with the floor while parsing, and repeat if overtaken anyway** | Chosen. Higher results already wait for registered lookups, for a bounded time |

A repetition can depend on the parsing time only if parsing exceeds its delay just as another lookup's wait ends.

## Randomness

`rand::random()` does not reseed after `fork`, so two children sent the same share. Each lookup now seeds its generator
from the operating system. `tests/fork.rs` fails on the old code.

## A hard deadline

The delay above was a margin: on a contended core a long term overran it in 2 of 25 searches and a short one never, and
three liars that claimed expiry made one search repeat that step 354 times. Rust and TypeScript also each had a search
loop. One planner now orders the lookups without the term, reuses the chosen keys for each vocabulary, and sends dummy
queries if they are late. The drivers continue at the deadline and report late work as `decoding_timed_out`.

A hard deadline turns every stall of the decoding thread into a refusal, so the work was to make those rare. The figures
are from `tpir bench` with the default client options, a development build, 2,173 guides and one core of a shared virtual
machine, alone or beside four spinning processes. Each is one run of 10 s: 4,000 lookups or 300 visits.

| Deadline | Refused lookups: alone, contended | Refused visits: alone, contended |
|---|---|---|
| 4 ms for a record, counted once the thread has started and has done the work that is the same for all keys | 1, 1 | 0, 13 |
| The same, but the thread first yields, and the deadline grows by four times what that took | 6, 5 | 0, 1 |
| **The same with 20 ms for a record** | 0, 0 | 0, 1 |

Decoding a record took 35 µs at the median and 10 to 20 ms three times in 4,358, when the thread lost its core. My guess
that a few milliseconds would cover microseconds of work was wrong for that reason. The yield measures what one
preemption costs at that moment, without the key and without history, so it works for a new client too. Its price is
latency on a contended core: the median lookup took 584 ms at 400 a second, against 44 ms in the first row. Alone, the
median went from 15 to 31 ms.

`accepts_late_results` keeps the margin for the last step. It suits a page, where a person's tap follows the result and a
repeated search would show more than the delay, and a load generator, whose readers share cores.

| Option | Why not |
|---|---|
| Pad the work to a fixed CPU time, so that preemption hits all keys alike | WebAssembly has no CPU clock, and the waiting thread cannot portably read another's. Not built |
| Double the deadline after a miss | The next search would show that the previous term was late |
| Decode on the network thread after a miss | It delays pings by a time that depends on the key |

The decoder worker is one thread, so jobs that arrive before a deadline run as the next batch, and a batch behind a late
job does not wait for its start. The worker's reply now reaches the network worker before the deadline, whose last 2 ms
are a spin, so that the reply does not shift it. Copying that reply still takes the network worker a time that grows with
the value's size.

In Node.js, three alternated runs on two cores of the same host took the median lookup from 10 or 11 ms to 30 or 31, and
the median search from 119 to 140 ms, for a short and a long term alike (one old run of the short term had 68). On one core
beside four spinning processes, no lookup of 120, no short search of 24 and one long search of 24 was refused.

## A thread remembers its work

On a contended core, the time from the last reply to the close of `tpir search` depended on the term (K67). The lookups were chosen on a thread
of tokio's blocking pool, and the same thread later stored the floor, for which the close waits. The scheduler delays a thread by the CPU time that it has
recently used, so a long term delayed that write. A name resolution, or the yield that extends the next deadline, could be delayed likewise.

Work under a deadline now runs on a thread that ends with it. The figures are from release builds, with the client and three spinning processes on one core of
a busy host, and terms in random order. They include 40 ms that a proxy added.

| Build | Searches for each term | Median ms: `zzqx`; a 1 KB term | Kruskal-Wallis p |
|---|---|---|---|
| The pool's thread | 200, twice | 41.7; 43.2 and 41.7; 42.7 | 0.0000015 and 0.0036 |
| A new thread | 250 and 400 | 41.8; 41.8 and 41.7; 41.8 | 0.88 and 0.51 |

A pool of its own for this work would still carry one term into the next deadline. Closing before the floor is stored would have fixed only the command line.
The last step under `accepts_late_results` stays on the pool, since it has no deadline. `tpir get` does no key-dependent work before its close.

## Rules and constants of release 0.4.0

### Timing

A native client starts a new thread each time, because the scheduler would delay a reused one by its earlier work.
