# Leaving a silent replica on the direct path

## Problem

With three replicas of two shards, and one replica of every operator dropping all packets, 5% of new readers took over 1 s. There were three causes.

1. A round had two resends. The first head stayed on the dead connection, and the second resend avoided only the previous endpoint, so it could return to the first.
2. A query with fewer than three answers was never resent, and waited 10 s.
3. A metadata source counted as alive, and got twice the time, once any endpoint of its operator had sent a head.

## Rule

Once a round has one reply, a late request is repeated at an endpoint that the round has not asked. It is in `round.rs`, and replaces the separate conditions of heads and
queries. Overload keeps the limit of two resends, so it adds no request there.

## Simulation

p99 in ms of 600 clients. A head takes 10 ms and a query 60 ms; the controls took 60 to 90 ms. Each cell has all operators up, and then two that refuse connections.

| Step | New, sticky | New, spread | Connected, spread | Connected browser |
|---|---|---|---|---|
| Before | 1,384, 1,421 | 11,421, 14,685 | 11,910, a timeout | Not reached |
| Unasked endpoints, also before the third reply | 302, 313 | 601, 4,215 | 622, 11,179 | 636, 378 |
| A late member is kept while it has another endpoint | 302, 313 | 500, 485 | 324, 324 | 636, 402 |
| A resend on the same connection does not count against that | 302, 313 | 500, 485 | 324, 324 | 348, 348 |
| Cause 3, and no resend on the same connection after a member has failed | 302, 313 | 474, 485 | 324, 324 | 348, 348 |

With 90 ms more for each handshake, the last step takes 650 and 640 ms against controls of 160 and 181.

Requests for each lookup, with three replicas and the servers' own admission, before the last step:

| Load, as a multiple of the peak | Before | After |
|---|---|---|
| 1.2, connected | 4.509 | 4.509 |
| 1.2 and 3, new readers | 13.334, 13.527 | 13.334, 13.527 |
| 0.8 with stalls, connected and new | 5.122, 11.276 | 5.121, 11.254 |
| 0.8 with paused operators, connected and new | 5.061, 11.394 | 5.079, 11.397 |

## Cluster

52 processes and the generator shared four cores of a host with a load average of 90 to 180, in the dev profile. Under 0.05 cores were stolen. Each run has about 700 new readers
in 12 s, and `nftables` drops the packets. The first two builds ran alternately, except for the last two runs with both faults and their controls. The third ran later. The figures are p99 in ms.

| Fault | Before | Without the last step | With it |
|---|---|---|---|
| None | 142, 519 | 172, 396 | 200 |
| Silent replicas | 1,324, 1,316, 1,674 | 355, 373, 614 | 320, 277 |
| Two operators refuse connections | | 184, 166, 134 | 174 |
| Both | 2,718, 2,586, 3,050 | 685, 806, 574, 520, 927 | 523, 1,002, 480 |
| Silent replicas and two silent operators | 2,817 | 1,467 | 1,214 |

A first series, beside a test run, took 784 ms with silent replicas and 667 with both faults, against a control of 145. The run with 1,002 ms had a p95 of 285 ms, and its slow lookups were not traced.

## Wrong guesses

- Measuring lateness by the third-lowest latency of any request. A quick resend then lowered the estimate, and `no_verified_row_is_fetched_again_beside_two_late_operators` failed.
  The estimate is now the longest of the first three.
- Giving up a member after one unanswered resend, as for a paused operator. The next quorum met dead operators, and the lookup ended in a full query, which is never resent.

## Readers that draw only silent endpoints (K44)

The p99 of 600 clients hid these. Of 3,000 new readers beside two operators that refuse connections, this many took over 700 ms in the simulation:

| Policy | Before | After |
|---|---|---|
| Sticky, and browsers | 10, from 2.5 to 3.3 s | 0 |
| Spread | 25, of which 12 took 10 to 12 s | 5, all 10 to 12 s |

1. All five live operators were asked at silent endpoints. The two refusals had already shown the round trip, but only a success counted. Two failures now count as a reply of
   three round trips. One does not, since a spare operator remains, and none does while an operator resets handshakes or advises overload.
2. A download of metadata asked each operator once, and then waited for 10 s. It now continues with the endpoints that it has not asked.

The five slow readers that remain were not traced; five silent queries would explain them. No cluster ran with this change, and the run with a p99 of 1,002 ms is still unexplained.

Not built: a timer for readers without any sign of their link. A native client could see that no TCP handshake has completed, but a browser cannot, and a slow link looks the same to both.

## What remains

- **No reply at all.** One reader in 243 draws five silent endpoints, and one in 40 if two operators are silent too. Refused connections help only if the reader has asked those operators. It sees what a reader on a slow link or at a saturated server sees,
  so an earlier request would add connections for all of those. A new reader then takes 1 to 3 s, and a connected one without other lookups 10 s.
- **A full query** is not resent, because its message cannot be marked as a resend.
- **[F913](bugs/F913-five-resetting-replicas.md)** concerns resets, and needs more connections from a shed reader. The failover rules of `retry.rs` are therefore unchanged.

## Rules and constants of release 0.4.0

### Endpoints

It leaves an
endpoint that fails, drains or stays silent, and one that lacks a version which three operators have if its feed has stalled
or the floor needs that version. It moves to the endpoint of a resend only once that has replied. Wrong answers never affect the choice.
