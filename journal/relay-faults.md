# Backlogs and retries on the relayed path

The fault campaign ran at 1,200 lookups a second on eight cores of a host whose other cores were saturated, mostly with debug builds. Every failure was a
refusal or a slow answer, and each had the same form: a fault made readers repeat their work, and the repetitions overloaded the cluster. The figures are single runs.

## A relay that only refuses

A refusal ended the lookup, so one relay that always claimed an overload refused 49 of 100 new readers beside an idle one.

| Option | Outcome |
|---|---|
| Turn to one other relay (chosen) | No refusal in the simulation. If a fraction p of the requests is refused independently, about p squared of the lookups are. At three times the capacity, relays get 1.8 times the connections, by calculation. Operators get no more. |
| Three relays | 2.6 times the connections in that overload, by calculation |
| The refusal says whether another relay would help | A relay that lies can say that too |
| Wait for `Retry-After`, then try another | A real refusal would take a second |

`Retry-After` binds each relay by itself, as in HTTP. If the other relays are dead, the lookup is refused instead of going direct, since their death may be the cause of the overload.

## What the campaign found

| Fault | Before | Cause and change |
|---|---|---|
| Relays are cut off from three or more operators (seed 144) | 312 refusals | Without another quorum, the relay kept queries waiting at silent replicas. Readers went direct after 2.5 s, and their queries still ran when the links returned. A replica now counts as down after 500 ms. The seed then passed. |
| Both relays pause for 4.4 s (seed 141) | Refusals in one of five runs | The relay began to shed exactly one second after it resumed, while its backlog was draining. The pause now extends the grace period. Two of five runs still had refusals, apparently by the direct path. |
| Both relays pause for 5.6 s (seed 150) | 8 refusals and 256 answers over 5 s | The longer grace period was not enough. The relay forwards the queries of readers that have left, and operators serve those before the same readers' direct ones. It now fails the queries that it reads in the first 300 ms. That left no refusal and 20 slow answers, but seed 141 still failed in three of nine runs. |
| The same two seeds | As above | After the first relay's silence, readers waited another 2.5 s for the last relay's view, in case their link was slow, and then went direct together. A client that has had a fast view from another relay now waits a second. Seed 150 then passed, and six of six runs of seed 141's pause, on a less busy host. |
| Two operators alternate their lies (seed 145) | 823 refusals | The sample and its audit waited behind the readers' full queries, and named the liars after 2.2 s. The first full query now starts a comparison of all seven operators. The seed then passed. |
| All seven operators lie for nine seconds (seed 101) | 121 answers over 5 s just afterwards | Not fixed. The direct path fails this seed in the same way. |

We considered cancelling an abandoned request in the client. Its reset would wait in the socket behind the requests that it should cancel.

Two failures were the harness's own. In seed 20 it checked a publisher between its own kill and start of it. In seed 150 it required a lie from a suspended
operator, to which no reader had sent a query.

## Slow operators

With the device emulator on two cores, the test of its two kinds of query failed in two of four runs through relays. Both failures followed the audits of the
same two liars, of which each relay ran up to four at once, with 35 full queries each. Audits now run one at a time, and not for a quorum with a known suspect.
The view also reports slow operators, so that readers do not repeat a query after 2.5 s. A client could instead ask for the view when that timeout ends, but
the reply would count as progress for its other queries. After both changes the test passed in eight of eight runs, on a less busy host.

## Every relay dies

`scripts/multi-host rehearse relays-dead` had collapsed in one of two runs. We first suspected the operators' shedding.

| Cores for generators and servers | Offered | Saturated | Result |
|---|---|---|---|
| 3 and 5 | 450/s | Neither | No refusal |
| 6 and 2 | 450/s | Servers | The direct path served 281/s, and its refusals took 1.2 s at p99. Readers were back 2 s after the relays |
| 3 and 5 | 825/s | Generators | Collapse: timeouts until the end of the run, and two generators ran out of file descriptors |

A direct lookup costs a generator about 5 ms. A saturated one handles replies a second late, so its readers took the restarted relays for silent, and connected
to three relays and then five operators. A client now extends its timeouts for silence by eight times the lateness of its own timers.

| Client | Offered | Connections that relays accepted; shed | Lookups that relays answered | Timeouts |
|---|---|---|---|---|
| Before | 600/s | 19,303; 8,288 | 1,889 | 3,319 at two of the three generators |
| After | 600/s | 10,068; 0 | 9,634 | 0 |
| After | 780/s | 14,424; 228 | 6,111 | 7,333 |

The first run lost 0.7 cores to other tenants and the second 0.2, so this does not isolate the gain. A generator that is offered more than it can send still
builds a queue of 10 s, which drains slowly. This scenario therefore needs generators that are sized for the direct path.

## Rules and constants of release 0.4.0

### Retries and the fallback

Everything in a view is verified or is only advice, and nothing that a client sends depends on the key. At each relay, a client makes
at most two quorum attempts and three full ones. After a failure it takes the candidates oldest first.

It leaves a relay that is unreachable, invalid, silent for 1 to 3 s (10 s if it reports slow operators), below the floor for 1.5 s, or without five operators. After the
last relay, or half of its timeout, it contacts the operators directly, who then see its address. With `direct_fallback = false` in
`client.toml`, it refuses the lookup as `unavailable` instead, and gives each relay at most half of the remaining time while another works.
A search also leaves a relay that has made it restart four times. A client whose own timers fire late extends the timeouts for silence by eight times that delay.

After `overloaded` or HTTP status 429, the client sends that relay nothing until the stated time, for at most 10 s. It turns to
another relay, and refuses the lookup if that one is overloaded too or if no other works. An overload thus costs at most two refused requests for a lookup.
A direct lookup costs operators several times as much, so overload must not send every reader there. A relay that only refuses must
not block a reader either. The client therefore goes direct with a probability that grows by 1/32 with each consecutive refusal.

### What the harness checks through relays

With `--relayed`, the cluster has two relays and the readers use them, with the direct path as their fallback. Lying operators then
lie on the relays' links too, and an operator that no reader reaches also loses its links. After each episode, a reader without
the fallback must get an answer. The harness records what the relays see, and opens one operator's shares of each query. A reused
HPKE context, or a size that varies within one version and kind of query, fails the schedule. Upgrades and migrations start
from releases without relays, so `--relayed` skips them.

The `relay-*` scenarios, with which the seeds 138 to 155 start, always use relays. A lying relay stands in front of the real ones,
inside the readers' transport, and the harness then opens every operator's shares.

| The relays | Besides the promises, the harness checks that |
|---|---|
| Corrupt replies, stall, stop or lose their links | No lookup is refused |
| Replay answers, views and sealed queries | No pad repeats, within a search or for a replayed query. It recovers pads by asking for the same answers directly |
| Swap or forge keys | No query is sealed to a key that its operator has not announced |
| Collude with three operators, and provoke retries | Both of the above hold, and no share repeats |
| Withhold a root document | No reader seals to an old key after it has verified the document, or after 120 s |
| Refuse everything | Readers obey `Retry-After`, few new readers go direct, and one that retries is answered |
