# The quorum query in the client

## Problem

The full query costs each of seven operators two binary products for each stored bit, so that any five answers decode.
A client that names five operators first needs one product from each: 5 scans instead of 14. But one bad member then
spoils the attempt, so the retry policy decides whether the gain survives faults.

## Method

`cargo test -p tpir-client --test simulation load:: -- --nocapture` runs the real client against a model of seven
servers. Each scans 500 masks a second from a queue, adds a pass of 80 ms and a round trip of 10 ms, sheds by priority
from a backlog of 300 ms, and has the scan server's budget for resends and its fallback report. Arrivals are Poisson, at
80% of the peak. One seed, 11,000 to 28,000 lookups a run. A warm reader shares a session; a cold one has none.

## When to resend

p99 in ms, warm / cold. In *stalls*, one reply in 50 is 2 s late. In *pauses*, each operator stops for 2% of the time.

| Late after | Server's rule for a resend | Stalls | Pauses |
|---|---|---|---|
| 1.5 x the third answer | Token bucket | 254 / 274 | 300 / 407 |
| 1.25 x | Token bucket | 232 / 250 | 309 / 437 |
| 1.25 x | And refuse a mask that is already queued | 232 / 248 | 284 / 274 |
| 1.25 x | And refuse above a backlog of 30 ms | 231 / 247 | 266 / 231 |
| **1.25 x** | **And refuse above a backlog of 50 ms** | 232 / 247 | 239 / 235 |

With one operator paused, the other six run at 93%. A member is then late because of its queue, and a resend lengthens
that queue. The token bucket alone allows 10% more load, which is enough to overload it. The client takes a refused
resend to mean "busy", and starts no new quorum.

## The chosen policy

| Fault | Rate | Warm p50 / p99 / p99.9 | Cold | Scans, warm / cold | Refused |
|---|---|---|---|---|---|
| None | 560/s | 100 / 118 / 127 | 110 / 129 / 135 | 5.00 / 5.00 | 0 |
| Stalls | 560/s | 100 / 232 / 339 | 112 / 249 / 371 | 5.11 / 5.13 | 0 |
| Pauses | 560/s | 101 / 245 / 427 | 111 / 238 / 267 | 5.08 / 5.04 | 0 |
| Two down | 400/s | 98 / 114 / 117 | 112 / 132 / 138 | 5.00 / 5.00 | 0 |
| Two down, and stalls | 400/s | 99 / 230 / 348 | 115 / **259** / 365 | 5.11 / 5.11 | 0 |
| Two lie | 188/s | 101 / 247 / 316 | 111 / 244 / 312 | 14.5 / 14.5 | 0 |
| Two are silent | 188/s | 96 / 232 / 350 | 350 / 603 / 617 | 5.2 / 9.3 | 0 |
| Two claim overload | 188/s | 96 / 117 / 141 | 129 / 160 / 174 | 5.1 / 9.3 | 0 |
| Two alternate | 188/s | 96 / 303 / 1,097 | 123 / 1,170 / 1,481 | 5.2 / 12.7 | 0 |

Five operators have five sevenths of the peak, so the runs with two down are at 80% of that. The rate with liars is 75%
of what full queries allow. After a 2 s stop of every server, 18% of the next 9 s of lookups are shed, and p99 is below
250 ms again 5 s after the stop ends. At three times the peak, goodput is 93% of it. A stalled lookup takes about 2.3
passes, so a p99 of 250 ms has no margin with a pass above 80 ms.

A local cluster behind a token bucket of 1.6 Mbit/s down and 750 kbit/s up, with 25 KB rows and no added delay, sent no
query twice in 110 cold lookups. Under load on a heavily shared host, the same faults gave no wrong answer and no refusal;
the latencies of those runs measured the host.

## Five connections or seven

A new reader sends heads to five operators, which saves two of seven handshakes. It asks the other two when a head fails
or is late, which costs a cold lookup 3 ms in the model with two operators down, and three round trips on a real link.
Its version may be newer than the other two serve, so its floor can make it wait for their lag if it later needs them.

## Decoding with liars

A full query tries up to 21 quorums of three rows each. Trying the session's last good quorum first, and selecting the
row only after all three have verified, took a warm lookup with two liars from 3.0 to 1.05 ms of client CPU. The second
change alone halved the time to reject a quorum, from 66 to 33 µs. These are separate runs on an overloaded host.

## Wrong guesses

- **An operator that has answered nothing sent later is paused.** It may only be 30 ms behind. Warm clients replaced it
  at five scans each and all avoided it at once: 6.2 scans a lookup and a p50 of 336 ms with stalls. A paused operator is
  now one that sends nothing at all.
- **Heads need no resend.** With two operators down, one stalled head held a cold lookup for 2 s: a p99 of 2,133 ms.
- **Every retry needs a growing backoff, and a quorum without a substitute should wait for its stall.** Each made two
  liars cost over 2.3 s. The slowest of 2,352 lookups against fixed strategies now takes 569 ms.

Not built: computing a late member's answer at the two spare operators. It needs their connections, and fails when one
of them is down.

## Planted bugs

Each was a one-line change, run against 25 of the simulation's tests.

| Bug | Failing tests | Example |
|---|---|---|
| Every attempt of a lookup has the same randomness | 5 | `corrupting_one_row_reveals_nothing` |
| A full query verifies one row of three | 6 | `error_in_any_byte_fails_verification_for_every_key` |
| A resend carries another member's mask | 2 | `late_member_gets_the_same_mask_again_and_is_then_replaced` |
| One random coefficient is used twice | 4 | `every_coalition_receives_uniform_shares_for_every_key` |
