# Resends, replicas and shedding at the relay

The figures are single runs of 6 s on 1M x 1 KB of text with GFNI, new browsers and stalls, on a host that also ran builds. Each
switch was measured by itself, in one binary.

## Resends

Stalls explain 0.10 resends for each lookup. The timer, at the mean latency plus four deviations, caused 0.28 to 0.44. When it had used
up the budget, real stalls waited 300 ms and failed the attempt.

| At 4,500 lookups a second | Resends for each lookup | Failed attempts | p99 ms |
|---|---|---|---|
| Resend when a later query is answered, with a fixed window and a task for each query at the server | 0.53 | 82 | 502 |
| The same with one I/O thread | 0.10 | 0 | 234 |
| One task for each link, and the timer alone | 0.28 | 71 | 342 |
| One task for each link, and a window that follows the observed reordering (chosen) | 0.10 | 0 | 300 |

The last two rows are from a later, busier minute. We had assumed that a server answers in order. Its scan does, but a preempted thread
held its tasks for many milliseconds. One task for each link limits a link to about 10,000 queries a second, by calculation.

## Replicas

With four replicas for each operator on one host, every replica read its whole matrix for a quarter of the queries.

| 28 scan servers, 4,500 offered, two runs each | Scan ms for each lookup | Served | p99 ms |
|---|---|---|---|
| Any replica, weighted by latency | 2.17, 2.08 | 4,094, 4,044 | Refusals |
| The first replicas that the backlog needs (chosen) | 0.82, 0.77 | All but 10; all | 387, 388 |
| Seven scan servers, for comparison | 0.80 | All | 300 |

Three other things woke idle replicas, and were changed with it: a resend preferred another replica, the view offered a version as soon as
any replica had it, and a server forwarded relayed queries to its siblings. `cluster up` also divided the cores by the number of replicas,
which stretched the one busy replica's pass from 37 to 74 ms.

We did not concentrate on five of the seven operators. It would save up to two sevenths of the fixed cost, but each of the five would need 40% more cores.

## Replicas on separate hosts

Filling replicas in order was chosen on one host, and is wrong on several. At 15,000 lookups a second, two of each operator's four hosts had over 90% of its queries in most cases, and up to 17% of their scans took
over 100 ms. The others still ran passes for a few queries. The relay now fills in order only the replicas whose addresses have the same host.

| 2M x 4 KB on the same 113 hosts | In order, two runs | All hosts, one run |
|---|---|---|
| p50 of lookups, ms | 155, 155 | 120 |
| Mean query of a typical lookup, ms | 100, 103 | 68 |
| vCPUs of an operator | 11.9, 12.0 | 11.8 |

Replicas on one machine with different addresses, such as pods, now all get queries. Several hosts behind one address are still filled in order.

## Shedding

On twelve cores, whose capacity was about 4,200 a second, with 4,500 offered:

| Variant | Served | Direct queries for each lookup |
|---|---|---|
| Resets only when the relay's own work saturates it, and the age of queries as backlog (chosen) | 4,254 | 0.01 |
| Resets whenever the relay's threads are late | 3,020 | 0.73 |
| Without the age of queries | 3,423 | 0.19 |
| Neither change | 4,205 | 0.02 |

The last row shows that this noise exceeds the effect, so the table proves no gain. We kept both by argument. A reset cannot return cores
that another process takes, and only the age shows a full network or a server that gets no CPU time.

With the operators, the relays and the generator on separate cores, a step from 50 to 4,500 a second against a peak of about 1,800 served
438 and 780 lookups in its first two seconds, and then 1,856 to 2,267. From the second second, refusals took at most 74 ms at p99. The first
second after the surge had 72 refusals, and the next none.

At 9,000 offered on twelve shared cores, the generator itself fell seconds behind. Its readers then timed out at the relays, went direct and
exhausted its sockets. Real readers do not share a CPU, so we did not change the client for this.

Brief stalls of the busy host also started the shedding, and refused hundreds of lookups at a rate that had just been served. The relay
now waits a second before it sheds such a rate.

## What the fault campaign found

These schedules ran at the campaign's full rate of about 1,200 lookups a second.

| Fault | Refusals while five operators were available | Cause and change |
|---|---|---|
| Bytes from the relays to three operators are blocked (seed 142) | 6,814; 6,151 after the first change; 0 after the second | The links used up their credit, so the relay claimed an overload and readers did not go direct. We first assumed that the links were silent, but heartbeats still arrived. A heartbeat now confirms the latest request, and a link that confirms none counts as silent. |
| Both relays pause for 4.4 s (seed 141) | 937 and 1,997; then 8 | The requests of the whole pause arrived at once and looked like a surge. They now get the grace period, and wait for credit during it. [relay-faults.md](relay-faults.md) has the rest. |

## Shards: through an entry server, or straight from the relay

An entry server opens the query, asks its peers for their parts, and pads the assembled answer. Alternatively the relay sends the sealed
query to one server of each shard. [The prototype](../experiments/sharding/straight-from-relay.patch) of that applies to commit 31a24c11. It
uses one fixed nonce so that today's client can check its answers, which would break privacy in the product.

| Three shards, 1,800 lookups a second on twelve cores, three alternated runs | Entry server (kept) | Straight |
|---|---|---|
| Operators' I/O, ms for each lookup | 1.88, 1.80, 1.95 | 1.63, 1.60, 1.63 |
| Relays, ms | 0.87, 0.88, 0.90 | 1.06, 1.06, 1.08 |
| p99 ms | 212, 225, 160 | 185, 166, 158 |
| Sealed masks from relays to operators, calculated for 2M x 4 KB | 41 KB | 123 KB |

The CPU time is equal within 3%, and the straight way is about 15 ms faster for each pass. It triples the relay's traffic to the operators,
and egress costs far more than cores. Every client would also need each operator's number of shards, and a nonce for each. Without shards
the operators' I/O takes 0.61 ms, so an operator should shard only if one host's pass is too long.

## Rules and constants of release 0.4.0

### What the relay decides

| Event | The relay |
|---|---|
| A query arrives | Forwards it only if each of its operators has a replica with *credit*. It fills unsharded replicas in the order of their addresses, and among those in use prefers the one with the least delay |
| An operator has a longer queue than the others | Gives it a *penalty* in the view, so that readers leave it out more often |
| A replica answers a later query first | Resends the earlier one. Resends are limited to a tenth of the queries |
| A reply is late by the link's measured latency, or twice that if later ones are late too | Resends the query, to another replica if there is one |
| A link has had no heartbeat for 100 ms, or none that confirms a new request | Resends its open queries, and avoids it for all readers |
| That lasts for 500 ms | Counts the replica as down, and fails its queries even if no other quorum exists, so that readers go direct |
| The third-slowest operator has a query that is a second old | Reports slow operators in its view for 30 s. Readers then wait 10 s for a query instead of 2.5 s, and send no masks early |
| The relay itself resumes from a pause of 2.5 s or more | Fails the queries of the first 300 ms without forwarding them, since most have no reader any more. The other readers repeat theirs |
| An operator takes four times as long as the third answer, and 300 ms more | Reports it as failed if another quorum exists, and avoids it for 1 to 32 s |
| An operator refuses or ignores one of its [own lookups](../docs/relay.md#liars) | Avoids it for 1 to 32 s |
| One of those does not verify | Audits the answers, and advises readers to avoid the liars for 1 to 16 minutes |

### Overload

A scan server reports the backlog of its relayed queries, and grants its links as much credit as it answers in `max_backlog_ms`. It
sheds direct lookups first, so they cannot starve relayed ones. If the age of a link's queries shows a larger backlog, the relay uses that.

The relay runs the scan servers' [load controller](../docs/architecture.md#overload) on its own delays and on the third-largest backlog, where an
operator that is down counts as the largest. Two operators therefore cannot make it shed. At a rate that it has recently served,
it sheds only after the delay has lasted for a second. A pause of the relay extends that second by its own duration, up to 5 s.

| Shed | How |
|---|---|
| A new reader | Status 429 for its first request, before it has downloaded or sealed anything |
| The same, while the relay's own work saturates its threads or its link | A reset before the handshake. To a browser that is a dead relay, so it goes direct |
| A connected reader | `overloaded` |
| Any query, while three operators lack credit or are down, or the relay's memory is full | `overloaded`. Until the relay sheds, the query first waits up to a second for credit. A silent replica without credit counts as failed instead, so readers go direct |

The requests of full queries that wait for one operator may hold an eighth of that memory, which clients share like the whole.

### Liars

A relay cannot check a reader's answers, so it imitates some queries with lookups of its own, for random rows. They have the version,
quorum and size of the reader's query, and follow it after a random delay. It imitates one query in 256, and up to ten a second while
readers' queries fail or are full ones.

If such a row does not verify, the relay asks all seven operators for the answers to its five masks. Correct answers lie on a line that
any four determine. It names the operators that contradict that line or their own first answer, or else the one or two members that did
not confirm theirs. This is only advice: readers still verify everything, and use a named operator if they need it. Such a quorum
probably ends in a full query, so the relay prefers even a slow operator, and waits a second for it before it reports it as failed.

Full queries multiply the load until the liars are known. When one arrives, the relay therefore also sends one random share to all seven
operators, and names those that are off the line. It runs one such comparison and one audit at a time.
