# Rebuilding the client's policy

## Problem

At df4192e the policy had six rules for lateness, six sets of bad peers and no jitter, and the key was a field of `Lookup`.
Hedges grew with load, a shed browser sent about 38 head requests, and two liars put every reader on the full query.

## Design

| Part | Before | Now |
|---|---|---|
| The key, the row index and the row | `Lookup`, `Attempt` | `SecretQuery`, which emits opaque shares and a boolean |
| Lateness of heads, metadata and masks | Six rules | `Round::compute_late_time`, plus the stall deadline |
| Health | `Operators`, `Statuses`, `slow_sources`, the resend state | `Operators`; a lookup keeps only whom it has excluded |
| Backoff | Triples from 10 ms | Random, up to a third of the lookup's age |
| Liars | Everyone starts with the full query | Readers report them; three operators' advice orders the quorum |

The aim was half the constants and a third fewer lines. **It was missed:** the policy's files went from 40 constants and
2,278 lines to 35 and 2,432, with admission and reports added.

## Attempts, against the unchanged simulation tests

| Attempt | Result |
|---|---|
| One late margin of 20 ms or a quarter of the latency | Cold p99 with stalls 260 ms. One lookup in a hundred has a stalled head and a stalled answer, so the head's margin counts |
| 10 ms or a fifth; a late head is resent before two more connections open | 245 ms, and fewer connections |
| The same, with latencies spread from 40 to 240 ms | 22 needless new quorums in 4,000; none once the wait after the last resend doubled |
| Heads in order of id | With one operator paused, the lower spare always won: cold p99 265 ms. With shuffled heads and the resend first, 193 ms |
| Jitter in the first backoff | Broke the test that traffic is a function of the errors. A young lookup's range is now one value |
| A backoff of up to three times the last, reset when the floor rises | Slowest lookup against two liars 1,395 ms; 1,413 ms by age |
| Return to quorum queries after a failed full query | 956 ms. Liars whose errors cancel had raised the floor to a version that only their quorum served |
| Without the servers' budget for resends | Warm p99 with pauses rose from 235 to 273 ms: the resumed operator had a longer backlog |
| Avoid any operator that advises 40 ms more than the third fastest | Worse: 288 ms, and at 1.2x load 446 instead of 265 ms, since all clients move at once |
| Avoid an operator only while it answers requests that are 300 ms behind | 249 ms |

## Naming liars

An owner-signed list needs the owner's probe and key online, and a liar can tell a probe from a reader by its address.
Readers' reports need neither. After a fallback, the client blames the members of the failed quorum that are outside the
verified one, unless swapping their full answer in also verifies. A liar therefore gains nothing by answering late.
Two lookups in 256 ignore the list, so a liar stays on it exactly while it lies.

Reports are anonymous, so anyone can list two honest operators, which costs the capacity of two operators down. Ranking
shedding above suspicion would bound that, but would send shed lookups to real liars, at 3.8 times the cost, in an overload.

## Rules and constants of release 0.4.0

### Advice

Head and query replies carry a header such as `tpir-advice: min-priority=170, delay-ms=140, suspect=2`. Clients ignore
unknown items, and act only on what three operators advise or on what concerns the adviser itself.

| Item | Effect |
|---|---|
| `min-priority` | Each lookup or search has a random priority from 1 to 255. The client prefers operators that admit it. If three do not or are down, it refuses as `overloaded` and sends no query. Advice from before the lookup counts only once a head shows that its operator is still overloaded; concurrent lookups share those heads. Any value above 0 also delays resends to that operator by 400 ms |
| `delay-ms` | The client waits longer for this operator, by at most 400 ms, before it resends |
| `suspect` | The client prefers other operators. A server names those that the owner has suspended, and those that readers report most |

A reader reports after a full query has verified where a quorum did not; if the lookup started with the full query, only the first time. It names only proven liars. A quorum that does not
verify, of masks or of full answers, shows that the two operators outside it are not the faulty pair. A liar is in every pair
that remains after the last 60 s of such failures; an operator that is down counts as one of the pair. One wrong full answer
proves it at once. A liar that corrupts only its answers to masks is named only by a client that has seen 15 quorums fail. One [client](../docs/architecture.md#overload)'s reports count for at most a quarter of the rate that
names a suspect.

### Round trips

A client fetches heads from five random operators along with one operator's metadata, and then sends the attempt. It needs
one more exchange if the chosen version has another directory. It skips the heads if its statuses are from the last 3 s,
or 20 s for a search with current index metadata. It adds the other two operators if one of the five fails, is late, sheds the lookup, is a suspect or
reports a stalled feed.
