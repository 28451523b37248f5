# One queue for a relay's lookups

Release 0.4.0 had two admission systems at a relay. Credit bounded each link, and the load controller shed by the operators' third-largest
backlog. `docs/relay.md` states the rules that replaced them (F1074 to F1078, F1081, K120).

## The problem

- The controller shed from a backlog of 240 ms and then aimed 12% below the measured rate. A circular scan is most efficient with long passes, so it refused lookups that the operators could serve.
  The backlog also added the I/O threads' time to the scan's, although they run side by side: a pass of 150 ms at 11,500 queries a second counted as 240 ms, by calculation.
- A load that started from idle counted as a surge and got no grace period.
- A lookup without credit at one or two operators failed at once, raised the sampling rate, and made samples avoid healthy operators. With three, it polled in no order.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What bounds the operators' queues | Credit alone, which keeps a saturated scan busy with batches of `max_backlog_ms` | A controller with higher thresholds: it still has to estimate the capacity |
| Dividing the credit | Max-min fair shares, where a link at 75% of its grant counts as unlimited | All spare credit to every link: by calculation, 24 saturated links overshoot by the whole total. Twice each link's use as its demand: it limits a busy relay at half of the capacity |
| How long a lookup waits | 1 s, 400 ms while the queue grows, and 100 ms in an overload | Always 100 ms: a failover repeats 200 to 500 ms of work. Always 1 s: refusals at two relays would take 2 s. Always 500 ms, which was built first: it refuses bursts that drain |
| Order | Oldest first. Later lookups may pass, but not take the credit that the four oldest have collected | Strict order: two operators without credit would block all lookups. Free passing: a lookup needs five credits at once, so the order would be random |
| The seven requests of a full query | They outwait other lookups, and the controller does not shed them | A shared priority: it changes the wire format, and old clients would lack it |
| New readers | The gate sheds the fraction that the queue refuses | Shedding all of them while the queue is long: their queries follow up to a second later, so it would oscillate |
| A queue in the network | A link takes no query that would wait 0.8 s at its recent rate of answers, except one probe in 200 ms | The age of the oldest query alone: at nine times the link's rate, 7 s would be queued by then |
| An avoided operator's return | Its penalty decays over seconds | The relay's own probes: a slow operator answers a single query in time |
| A version that the relay has not offered | A future one waits 200 ms at the relay. An older one is forwarded, since the operator decides at once | Refusing every such manifest: behind a balancer, a relay may have skipped a version that another has offered |

No frame has changed. A relay of 0.4.0 counts a full share once, so a scan server's hard limit counts shares and not their cost.

## Measurements

Single runs on eight cores of a shared host, with the scripts in `reproductions/relays/`: 100,000 x 1 KB, the portable kernel, a quota of a quarter core for each operator, and a tenth
of the lookups from new readers. Without stolen time the peak was 850 to 880 lookups a second. Runs with over 20% stolen show little, since the capacity then halves for seconds.

| Case | Relays | Stolen | Result |
|---|---|---|---|
| Three times the peak, before redirections stopped in an overload | 2 | 0% | Goodput 99% of the peak. Refusals: p50 114 ms, p99 734 ms, at most 1,057 ms. No timeout, and normal 2 s later |
| Two operators pause, die, or keep a quarter of their speed, at 425 a second | 2 | 0.4% | No refusal. 1.03, 1.03 and 1.10 attempts for each lookup |
| The same at 361 a second | 24 | 2.5% | No refusal after the pause or the deaths. 659 of 15,411 refused with slow operators, and 1.56 attempts for each lookup (F1320). Two runs with 26% and 44% stolen refused 11% and 17% |
| Three times the peak | 24 | 22% | Goodput above the peak that was measured just before. Refusals: p99 905 ms, at most 1,205 ms. No timeout, and normal 2 s later |
| Readers on two of the relays, at 58% of the peak | 24 | 28% | No refusal |
| One relay's links carry 4 Mbit/s | 2 | 36% | No refusal at either relay |
| Three times the direct path's peak | Dead | 44% | Goodput 58% of the peak. Refusals took at most 626 ms |
| 1,500 offered, with the first version of the queue; with the controller | 2 | 28%; 31% | 3,589 of 14,980 answered; 2,854 of 14,854 |

The harness passed the relayed seeds 142 and 141 with 1% and 8% stolen. Seed 150 passed with 26%. With about 50% stolen it failed seeds 142 and 150, and the previous code failed seed 142 too.

The cause of F1320 is not proved. The least grant of 8 gives 24 links more than a slow operator's total, and no link reaches the 32 queries from which its delay counts. Each relay
therefore finds the slowness only through late members, whose lookups are repeated. The next thing to try is a least grant of 1, and redirecting the lookups that name an avoided operator.

## Wrong guesses

- We expected a late or silent member to justify another quorum at any load. With 30% of the CPU time stolen, such repetitions and resends added up to 35% to the operators' work in one run, just when
  they were full. A lookup now stays for its first second unless five other operators have credit.
- In an overload, a fifth of the lookups were first redirected, because some operators had credit for a moment. That added 100 ms steps to their refusals, so an overload now redirects nothing.
- The first rule for a congested link had no probe. An operator that had dropped 32 queries would have stayed unused until its link closed after 30 s.
