# Admission: decide before spending anything

## Problem

A lookup needs all five members of its quorum. At df4192e each server derived a threshold from its own instantaneous
queue and enforced it, so servers wasted each other's scans: after a 0.5 s pause, 43% of all scans belonged to quorums
that another member had refused, and at 3x load 61%. Retries kept the queues full. On 32 Zen 5 vCPUs, 20,000/s fell to a
goodput of 5,500 to 10,300 in five runs of five. On separate hosts, 6,000 new browsers a second fell to 1,913/s, and
recovery took 16 s. Neither a full link nor handshakes were visible to admission.

## Prototypes

`experiments/admission/variants.patch` switches each of these on df4192e, and `min-priority.patch` is the best alone. One
pinned core per operator, peak near 8,500/s, a busy host; `*` marks runs in which the host was 30 to 50% faster.

| Variant | Goodput at 3x, thousands/s | p99 ms | Recovery from a 2 s pause, s |
|---|---|---|---|
| None | 4.3, 7.7* | 1,927, 1,208 | never, never |
| Retry budget and backoff | 12.7*, 11.0*; back to back, 8.9 against 8.6 | 1,201, 1,029 | 1*, 1.5* |
| No retry (two liars then block 96% of cold lookups) | 11.5*, 4.8 | 1,003, 1,412 | never, 2 |
| **Published threshold**, PI controller | 8.3, 8.4 | 258, 283 | 1, 1.5 |
| The same with lower gains | 9.3, 8.3 | 305, 425 | 1, 1.5 |
| That threshold, enforced but not published | 5.5, 5.0 | 323, 329 | never, never |
| Cancel the other members | 6.1, 4.9 | 1,249, 1,258 | 3, never |
| A lower delay limit | 4.5, 5.6 | 491, 492 | 2.5, 1.5 |
| A bounded queue | 0.03, 0.09 | 290, 280 | never, never |

With the threshold 300 ms late, the high gains gave 7.3 at p99 818 ms and the low ones 8.1 at 277. All cold, at 2,250/s
against a peak of 750 to 900: the old gate 287/s; the threshold in heads only 600; one client round and a wall-clock gate
795; the priority in the ClientHello 934, which browsers cannot send. With stalls at 6,500/s, passes of 80 ms, 40 ms and no
pacing gave a p99 of 284, 182 to 298 and 128 ms.

## Design

**Rates, not an integrator.** A PI controller's stability depends on the feedback lag, which is three round trips for a new
phone. The server can measure the offered rate without that lag: priorities are uniform, so the queries above every recent
threshold give the total, and a connection records the fraction at which it was admitted. The fraction is then
answers / offered, times a correction for the excess delay. There is no state to wind up during a pause.

**One delay** is the sum of the scan's backlog, the wait for an I/O thread, the wait for a handshake, and the link's queue.

**A header** carries the threshold, since df4192e rejects trailing bytes. It also carries the delay, which clients add to
their lateness rule, and the suspects.

**A connection that passed the gate is not shed again** for one visit. Shedding at both places would square the fraction
and waste the handshakes and the directory of the rest.

**The gate uses the wall clock.** A hash of the address needs no clock, but a phone reaches one operator over IPv6 and
another over IPv4, and then they disagree entirely. It was not tried.

## Steps, in simulation

`load_controller/tests.rs` is one queue of 2,000/s with lagging clients. `simulation/load.rs` runs the real client against
the real controller. Neither passes a gate; [national-peak.md](national-peak.md) and
[one-host-admission.md](one-host-admission.md) have the clusters.

| Change | Case | Before | After |
|---|---|---|---|
| Count an answer when it leaves the link's queue, not the scan | Link, 3x, no lag: longest delay | 2,537 ms | 198 ms |
| Instead: correct the count by the slope of the link delay | The same | 2,537 ms | 1,317 to 1,895 ms; rejected |
| Hold the fraction while the delay exceeds the hard limit | Warm, 2 to 5 s after a 2 s pause | p99 304 ms, 15 refused | 185 ms, none |
| Regulate the least delay of a period, not the mean | Cold, 1.2x: goodput | 82% | 93% |
| | Cold, 2 to 5 s after a pause: refused of 1,619 | 379 | 20 |
| Weight a new connection by its own gate fraction, not by its rank | The same; goodput at 3x | 20; 89% | 0; 94% |
| Drain time of 450 ms plus three round trips, not 500 ms | Link, gate, 900 ms lag, 3x: goodput | 77% | 86% |
| A shed browser stops after five connections, not 14 | Cold, 3x; 10x: goodput | 94%; 80% | 99%; 89% |
| The hard limit alone | Warm, 3x | | 96% at p99 746 ms, against 100% at 201 |

The last row shows the simulation's limit: without early shedding it has df4192e's latency but not its loss of goodput. Its
servers' queues are too alike, and refusals cost them nothing.

With 1,001 servers and new readers at 1.5 times the peak, the goodput was 99% and the answers' p99 1,522 ms.

## On separate hosts

Commit 958e4f5 precedes all but the first step above, and these runs were not repeated afterwards. One host per operator.

| Run | Result |
|---|---|
| Warm, 2.6x, 50 ms | Goodput 1,460/s of a peak near 1,400; p99 380 ms |
| Warm, 2.6x, 300 ms | 1,624/s; p99 1,256 ms against about 450 idle; oscillates |
| Browsers, 2.6x, 50 ms | 1,286/s; p99 1,866 ms against 400 idle; oscillates with a period of 3 s |
| Browsers, 1.2x, 300 ms | 1,348/s; p99 3,840 ms against 1,665 idle |
| Pauses of 0.5 and 2 s, and an outage of three, at about 75% | No refusal 2 s later, once each; warm at 300 ms was borderline |
| A 120 Mbit/s link, 3x | **Collapse.** Browsers 22/s, warm 394/s, and not normal 8 s after the end |

That link has a short queue and drops: 6,400 to 8,000 of 18,600 packets a second were retransmissions, against 0.1 before,
and the admitted fraction stayed at 1. The next thing to try is a loss signal, `tcpi_total_retrans` over `tcpi_segs_out`
across many connections, with answers counted when they are acknowledged. Overload of handshakes alone was not run.

## Wrong guesses

- That the mean delay shows saturation. The gate admits in bursts, so a server that idles between them still saw 100 to
  150 ms, and stayed at a fraction of 0.45 under a load of 1.2.
- That the lowest ranks are an unbiased sample for the gate too. Rejected readers retried into the start of the next period.
- That a fall of the answer rate tells a distant client from a queue. The rule fired in every real overload of the link. Old
  connections now use their own least round trip, and the base for new ones is measured again after 4 s without a drain.
- That the least round trip of the last 10 s is a safe base. An independent review noticed that one nearby probe would make
  all distant readers look queued. The base is now a slow mean of the minima.

## Limits

A link that drops packets without queueing them is seen late or never. Operators' clocks must agree within a few
milliseconds: at 10x, offsets of up to 5 ms already cost a tenth of the goodput.
