# When a client leaves a relay, and when it goes direct

Testers of release 0.4.0 found six ways in which a client showed its address beside a working relay, and five long waits
(F1060 to F1070, F1014, K56, K150). `docs/relay.md` states the rules that replaced the old ones.

## The problem

The session kept one verdict for each relay, and operations obeyed it. Whatever set a verdict wrongly sent every lookup direct: a closed
connection, a suspension, the client's own queue, a failure of long ago. Three timers judged silence, each from one observation. That cannot tell a
paused relay from slow operators or a slow link, so the timers were long, and each exception had its own constant.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides that a relay has failed | Each operation, from its own requests. The session only orders the relays | Shorter avoidance periods: any period leaks at a rolling restart that is faster |
| When lookups skip the relays | One timestamp, set when an operation has exhausted them all, and valid for 2 s | "Each relay failed within 2 s": the first may be back when the second stops. Never skipping: each lookup would wait 3 s for paused relays |
| Paused relay or slow operators | Ask the same relay for its view first | Asking another relay first: every slow query would open a connection and be repeated |
| How many others to ask | One, and all after 1.5 s | All at once: a new reader on a slow link would open 24 connections. One at a time: the wait grows with their number |
| A wrong move, as behind a slow upload | Each move doubles the delay of the next, and is no failure | Counting it as a failure would send slow links direct |
| The round trip | The last view's latency, lowered by any faster query | The TCP handshake: a page cannot see it. A limit on its growth: a link that became slow never recovered |
| The relays' share of the timeout | Half, and at least a sixth for the next relay, up to two thirds | Half of the remainder for each: two slow relays took 20 s of 30, which an existing test forbids |
| Full queries | After a wrong answer, two refused versions, or five failed quorums | Telling a lack of credit from a dead operator: relays of 0.4.0 report both alike |

The old avoidance with doubling, its background probes, `silence_allowance`, `FAST_LATENCY`, `LAST_SILENCE_TIMEOUT` and the limits of three and six relays are gone.
The relayed path is nevertheless longer than before, because it now tracks single requests.

A probe can still be open when the row arrives, and a relay could time the decoding or the drawing through it. In a browser, the driver therefore cancels an
operation's requests to relays before any work on the key.

## One refusing relay

A reader cannot tell a false overload from a real one.

| Option | A false refusal beside dead relays | A real overload |
|---|---|---|
| 0.4.0: refuse, and go direct 1 time in 32 | Blocks 39 of 40 new readers | Few addresses are shown |
| Go direct at the first refusal | Blocks nobody | Every shed reader goes direct |
| **Chosen:** ask once more after the stated time, then go direct | Blocks nobody, and costs up to 1 s | Only readers that are shed twice go direct |
| Also go direct after two relays' refusals, or that of the only URL | The same | Every overload shows addresses, without any fault |

A configuration with one URL usually names a CDN or a balancer for all relays, and its status 429 also limits single clients. Privacy ranks above
availability, so its refusal stays final. The scenario `relay-refusals`, in which both relays refuse, therefore keeps its allowed outage.

### The cost in a surge

One host with GFNI, 400,000 x 1 KB, and two relays of 0.4.0. The scan servers shared one core, and all else two. `tpir bench --cold-share 1 --rate 550 --duration 8`
offered about twice the peak, alternately with the old and the new client. The host was very busy: the hypervisor withheld 3 to 20 of its 32 cores, and the generator
started up to 0.6 s late at p99. The figures give a direction and no more.

| Relays | Client | Answered each second | Direct queries for each lookup | Refusals' p99 |
|---|---|---|---|---|
| One dead | 0.4.0 | 282, 344, 278 | 0, 0.008, 0 | 0.1, 0.4, 0.4 s |
| One dead | New | 228, 244, 178 | 0.08, 0.06, 0.32 | 5.5, 8.5, 10.4 s |
| Both up | 0.4.0 | 225, 221, 216 | 0.002, 0.002, 0.018 | 0.8, 4.4, 0.4 s |
| Both up | New | 306, 222, 200 | 0, 0.005, 0.002 | 0.5, 3.9, 2.0 s |

With both relays up, no difference shows. With one dead, the excess readers connect to the operators, which shed most of them: goodput falls by 20 to 35%, refusals
take seconds, and 155 lookups timed out. Each such reader shows its address, even if it sends no query. Going direct at the first refusal was not measured.
A third relay avoids this cost, since two refusals are final.

## Wrong guesses

- A query that ran into its driver's timeout of 10 s looked like a closed connection, and got the free retry. It now counts as lost.
- Without any probes after a refusal, seven paused relays beside a refusing one cost 20 s. Probes resume once one has failed by its silence.
- Without the session's avoidance, lying relays got 2.5 times the queries in `relay-lies` and `relay-replay`, and on three busy cores some lookups took over 5 s.
  A full query is now repeated only if an operator has failed it. Seven answers without a valid quorum show that the relay lies.
  That leaves 1.8 times the sealed queries of 0.4.0 there, and 0.6 times its direct ones. Both runs since have passed.
- A client that lacked CPU time probed other relays needlessly. The lateness of its polls now counts as round trip.

## Size

The new rules add 5.6 KB to the package's module with gzip, and 3.5 KB to the page's lookup module with Brotli. The package was within 2 KB of its
limit of 350 KB, which is now 360 KB. `opt-level = "z"` for nine further crates saved nothing. The formatting of floats, which only serde's
error messages use, takes 14 KB before compression, and cannot be removed without falsifying those messages.
