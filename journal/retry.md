# Retries, hedging and endpoint choice in the client

## Problem

Availability needs retries, and a retry is visible to the operators. It must not depend on the key, multiply an
overload, or fire merely because a link is slow. Figures are from the simulation described in `version-choice.md`.

## When to retry

`retry.rs` and `round.rs` see only reply kinds and times. Only `attempt.rs` sees the row index.

A fixed stall timeout cannot suit both a data centre and a 1 Mbit/s link, where an attempt takes seconds. The timeout is
four times the latency of the third answer, which two liars cannot make earlier than the fastest honest one. A stalled
attempt stays alive, so a retry never loses a late answer.

| Minimum stall timeout | Worst of 2,352 lookups with two liars |
|---|---|
| 1 s | 1,227 ms |
| **1 s, or 100 ms once an operator has refused the version** | 397 ms |

The minimum stays at 1 s otherwise. With two operators down, a shorter one would send duplicate queries to the slowest
remaining operator just when its queue is longest.

Three `Overloaded` replies include an honest one, so the lookup ends with no retry. One or two may be lies. With two
operators down, a single honest `Overloaded` also fails the attempt; the client retries that once. Never retrying it
would refuse a lookup when two liars claim overload while one honest connection is reset.

## Directory source

The directory is too large to fetch from everyone. For 20,000 cold lookups with one reply in 50 stalled for 2 s:

| Rule | Slower than 300 ms | Worst with two liars |
|---|---|---|
| One source; the next after 4 s | 419 (2.1%) | 12.2 s |
| **Hedge after six head latencies, 30 ms at least** | 11 (0.055%) | 1.2 s |

The remainder matches the chance that three of seven replies stall in either of two rounds, 0.052%. This hedge is safe,
unlike a hedged query, because it happens before the key is used.

## Wrong guesses

- A chain of directory diffs was limited to 1,024, on the assumption that servers keep 30 s of them. They keep diffs
  until those outweigh a directory, so a long-idle client would have rejected every honest reply. Found by reading the
  server. The limit is now on the rows that a chain adds, which is what costs CPU time.
- An endpoint's health was that of the reply that arrived last, so the 10 s timeouts of old requests marked a recovered
  replica as failed. A stalled endpoint was also never probed. `drained_killed_or_silent_replica_fails_no_lookup`
  failed until both were fixed.

## Planted bugs

Each was a one-line change, run against the 38 simulation tests at commit 858c398.

| Bug | Failing tests | Example |
|---|---|---|
| Shares seeded from the lookup's deadline, so retries reuse them | 10 | `corrupting_one_row_reveals_nothing` |
| Constant seed in the tokio driver | 1 | `clones_forks_and_new_clients_never_repeat_a_share` |
| One random coefficient used twice | 4 | `every_coalition_receives_uniform_shares_for_every_key` |
| An absent key waits for a second quorum | 6 | `traffic_other_than_shares_is_identical_for_every_key` |
| Verification always succeeds | 9 | `error_in_any_byte_fails_verification_for_every_key` |
| The floor is never raised | 9 | `floor_file_orders_independent_clients` |

## Rules and constants of release 0.4.0

### Retries

One rule leaves a silent replica, for heads and for quorum queries: **once a round has one reply, a late request is repeated at an endpoint that
the round has not asked.** Before the third reply, a request is expected within twice the latency so far or the advised delay, and at least 160 ms. After two
resends the interval doubles each time. While any operator is overloaded, the factor is five and two resends are the limit. After the third reply, the first resend of a
head, or of a browser's query, stays on its connection unless a member has failed, since one reply may have stalled.

Two failed heads count as a reply of three times their latency, unless an operator is overloaded or resets handshakes. A round with neither cannot tell silent replicas from a slow link.
Its heads go to the other two operators after 1 s and to other endpoints after 2.4 s, and its queries wait for the request's timeout. A full query is never resent.
A download of metadata tries every operator, and then the other endpoints of the silent ones.

| Situation | Action |
|---|---|
| A member fails or is late | Resend the same mask to it, at another endpoint if it has one |
| It refuses, fails again or stays silent, at three endpoints if it has several | A new quorum without it. If there is none, its further endpoints |
| Three members stay silent, and three operators have answered queries sent 1 s later | Another attempt |
| Five answers do not verify; three quorums have failed; no five operators remain | The full query |
| Three operators report many fallbacks, and name no suspect | 15 lookups in 16 start with the full query |
| The full query fails | The next candidate version, after a random delay of up to a third of the lookup's age |
| The floor has passed the attempt's version | Start again at once. If a process that [waits for nobody](../docs/protocol.md#order-of-results) has overtaken a repeated attempt, 16 such lookups query at a time |
| Seven answers, and no quorum verifies | Refuse as `unverifiable` |
| Three operators are overloaded or down, one overloaded at least | Refuse as `overloaded`. If fewer than three are overloaded, first try every endpoint of the others |
| Three operators have replied with status 429 | Refuse as `overloaded`, and send nothing until fewer than three limits remain. The refusal's retry delay includes that time |
| Three operators fail, and one of them has an untried endpoint | Repeat the heads there. A browser that gets no reply at all tries at most six URLs of each |
| Three operators reset handshakes or advise overload; four if another is healthy | Unless three advise it, try further endpoints in three rounds, and three more for each healthy operator. While none is healthy, a round starts with three operators. Then refuse as `overloaded`, after at most one more round. A browser cannot see a reset |
| Three operators fail new connections at every endpoint | Repeat the heads for about 0.4 s, then refuse as `unavailable`. A new reader that reaches nobody refuses at once |
| Three operators reply but are not serving | Repeat the heads for about 1.5 s, then refuse as `unavailable` |
| The lookup's timeout, 30 s by default | Refuse as `no_common_version` or `timed_out` |
