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
