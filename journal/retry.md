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
