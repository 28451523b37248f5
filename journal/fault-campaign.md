# The fault campaign

The harness and the checker were written separately from the servers and the client. All runs but the final ones used
one shared 32-vCPU host, with the data directories on tmpfs. Scenarios were added between runs, so a seed names the same
schedule only within one commit.

## Final runs

Seeds 1 to 100 at `35dc621` ran on twenty 8-core Zen 5 hosts, five seeds each. The first attempt failed, mostly at
start-up, with port conflicts: those hosts take ephemeral ports from 16384 to 32767, which overlaps the harness's range.
The second used a new network namespace and no other change. With at least 30 s of faults each, all passed in 122 to
164 s per host, with 5,416,850 answers and 94,957 edits. After the review below, the same seeds ran with 60 s of faults
and passed in 215 to 278 s per host; `docs/testing.md` has those totals.

No complete run on a single 32-core host exists. By extrapolation from the hosts' times it takes about 20 minutes.

## Review of the test changes

A model that wrote none of the changes below read them, and found none fully as strict as what it replaced.

| Change | Finding | Action |
|---|---|---|
| 30 s of faults instead of 60 | The staleness check could fail in few schedules | Restored and run again |
| The latency limit adds the injected lag | The old limit was wrong, but the new one also excuses cold clients, which have no floor | Open |
| Lookups start in bursts | No schedule has unbatched Poisson load | Open |
| More matrix bit flips | Detecting one of many passes | Single bits are covered by a unit test in `crates/operator/scan` |
| The shutdown test waits for hyper's dispatcher | It avoids a real race, which failed a request in 4 of 4,000 shutdowns ([transport.md](transport.md)) | Open. The client sees one missing reply |

## Product failures

**The publisher stopped accepting edits permanently** (seed 58 at `88c6767`; fixed in `4cd180f`). The leader had an
uncommitted proposal for version 314 while both followers were down. It found a flipped bit in its table and started a
new session in the same Raft term. When the followers returned, the session planned version 413 on top of 313, behind
the pending 314. Both committed, no replica could ever apply 413, and every later leader waited for it. A session now
commits a blank entry first. Killing both followers at once did not reproduce the race (0 of 16 episodes); staggering
them as in seed 58 did. That is the scenario `damaged-leader`: the old binary stopped making progress in 10 of 10
schedules, and the fixed one passed 12 of 12.

**A cold client waited for paused replicas although every operator had a running one** (seeds 14, 20 and 35 at
`81de653`; fixed in `c7d7255`). The stall timeout adapts to the third reply. A client that drew three paused and two
killed replicas never got a third reply, and waited for the 5 s connection timeout. A head round without three
replies now stalls after 2.5 s. That fix was incomplete, and seed 14 failed again: a replica that resumed supplied a
late third reply, which set the timeout to four times its latency. The 2.5 s now bound that case too.

In the same commit, waiting lookups poll less often as they age. They polled every 3 ms, which is a plausible part of
the collapse described under "CPU starvation". Its effect was not measured separately. The author of the harness made
these client changes.

## Failures of the tests

**The latency limit contradicted P4 under lag** (seeds 5 and 6). A client whose floor is ahead of one of the five
remaining operators must wait for it, for up to the lag. The limit was a flat 5 s. It is now 5 s plus the largest
injected lag, only for lookups that overlap an episode with lag. This change has had no independent review.

**A planted bug was missed.** Without fsync in the store, killing everything lost nothing: the short schedule's
versions were all still in the Raft log. The patch now runs with the publishers' disks lost too. Killing a process also
cannot reveal a missing fsync of a plain file, so the harness gained a simulated power loss and a second planted bug.

**The overload test was too lenient.** It took the highest rate without a refusal as the peak, and reported a goodput
of 141%. The peak is now the highest goodput at any probed rate.

**Matrix bit flips missed the matrix** (seeds 33, 34 and 50). The smallest matrix is a small part of a busy server's
random-looking memory, and 100 single flips went undetected. The number of flips now doubles until every candidate
address is covered, and all 28 injections of the final run were detected.

**Edits could pass by waiting for a fault to end.** They now have the 5 s limit in scenarios that leave a quorum.

## CPU starvation

P5 applies below capacity, and most failed schedules came from running beyond the host's. They show median latencies of
seconds, and a generator that starts lookups 0.2 to 1.9 s late. About a dozen were read in detail; the rest were
classified by that delay. None had a wrong, stale, lost or
backward result. They are not counted as passes, and the limits were not changed for them.

| Schedules side by side | Lookups/s each | Other load on the host | Failed |
|---|---|---|---|
| 8 | 300 | Builds; load average 85 | 2 of 23 |
| 5 | 800 | Builds; load average 95 | 5 of 5 |
| 7 | 800 | Builds | 4 of 7, two of them the lag limit above |
| 12 | 150 | Builds | 1 of 60: the publisher failure |
| 14 | 200 | Builds | 0 of 12, stopped early |
| 16 | 800 | A full-host benchmark | 14 of 14, stopped early |
| 16 | 700, in bursts | Builds on about 11 cores | 15 of 20, stopped early |
| 8 | 700, in bursts | Light | 3 of 58: the client failure |
| 13 | 700, in bursts | Builds, one of them the planted bugs' | 31 of 48, stopped early |
| 8 | 1,200, in bursts | Light, then builds and two scan benchmarks | 9 of 56: the incomplete client fix, and the eight that ran after the other load began |

A starved high-rate client recovers slowly or not at all. Requests are never cancelled, for privacy, so those of
lookups that have timed out still use the CPU. The client has no limit on its own concurrent lookups.

With Poisson arrivals and a tiny table, nothing batches, and a lookup cost 4.6 ms of CPU over all processes. Starting
lookups in bursts every 50 ms lowered that to 2.4 ms (491 s against 256 s for the same four schedules, one run each).
The workload changed once more after the failures with 13 schedules. Nodes now run under `nice`, so that they do not
crowd out the generator. A cluster has a fixed cost, so there are 8 schedules at 1,200 lookups/s with at least 30 s of
faults each, instead of 13 at 700 with 60 s, and bursts are 100 ms apart.
Narrower rows were not an option: the smallest value limit is 4 KiB.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Partitions | A TCP relay for each pair of nodes | Network namespaces need root. |
| Lag | A proxy that withholds versions from the scan servers | Delaying bytes by 20 s only times connections out. |
| Detecting a lost edit that is later overwritten | Compare-and-set on every edit | A final listing sees only each key's last edit. |
| Merging hosts | Every lookup in the history, 33 bytes each after gzip | Histograms cannot be checked or cut into windows afterwards. |
| Locating the matrix for a bit flip | Random-looking memory, until the server reports a failed check | A test hook in the server |

## After the h2 client, pacing and sparse deltas

A model that had not written the changes ran seeds 1 to 100 once each, with unchanged settings, on commit c511b95. All
passed; [docs/performance.md](../docs/performance.md) has the totals. The overload test passed too, but its peaks were
950 and 174 lookups/s against 1,007 and 219 before, and refusals took 43 ms against 25 at p99. Those are single runs on
different machines. The longer poll delay would explain the refusals.

It also replaced all 38 processes of a 0.1.0 cluster one at a time under 500 lookups/s, in both orders of roles:
187,699 answers checked, with no refusal, violation or failed edit, and identical exports.

Independent reviews judged the changed shutdown, stalled-body and model tests at least as strict as before. Gaps in the
model: all mirrors start intact, so a table's first start is not covered, and no case has two lost disks without a liar.


## Restoring the strict tests

A model that wrote none of the product's code replaced the tests that the review above found weaker.

| Weakened test | Replacement |
|---|---|
| Bursts every 100 ms, `nice`, 1.2% cold lookups | Poisson arrivals, no `nice`, 2% cold. The rate stays 1,200/s, so a schedule gets eight cores instead of four. |
| Flips doubled until one was detected | One byte at a time, until eight are detected. Equal queries before and after each error show whether it reached an answer, so an undetected error fails at once. The scenario needs a table of 4 MiB, or few errors hit the matrix. |
| 5 s plus the largest lag, from the actual start | 5 s from the scheduled start, less only the time in which the client's floor exceeds the fifth operator's version. The lag proxy logs those versions. |
| A peak found by bisecting on refusals, with seven operators | The highest goodput of a sweep up to three times that goodput, for each number of operators. A goodput above 110% fails. |
| Repeated shares to operator 1, compared as bytes | All operators. The fingerprint is the least combination of a span's three planes, which no Lagrange weight changes, so a sharing reused for another quorum counts too. |

All runs below used the development profile and one schedule on each 8-core host.

| Code | Schedules | Failed |
|---|---|---|
| Format 1 with the new recovery rules, seeds 1 to 24 | 24 | 1: the withheld version |
| The same, `withheld-version` and `recovery-liveness` | 4 | 1: the same |
| Format 2 with the quorum query and the fix, seeds 1 to 40 | 40 | 1: seed 4 |
| The same, 24 `withheld-version` and 8 `restored-quorum` episodes at 150/s, four schedules a host | 16 | 0 |
| The same, 18 `two-liars` episodes | 2 | 0 |

**Two liars blocked a mirror's catch-up** (fixed). A restarted mirror waits for a peer that proves a newer version, and
dismissed the peer only when the pull from it failed. The liar controls how long that takes: each stall doubles its
timeout, up to 160 s, and it may demand a snapshot and send it slowly. The mirror reported no head for 17 and 20 s.
The mirror now keeps polling the peer's claim during the pull, and an offer expires after 4 s. That time does not run
while the mirror is more than 100 versions behind a signed manifest. Expiring a silent source on a timer was rejected:
an honest peer whose snapshot is already arriving would be dismissed before it had shown its evidence. The price is
that an honest peer which needs over 4 s for the last 100 versions no longer holds back four stale ones.

**Seed 4 exceeded the latency limit** (not fixed, and counted as a failure). A relayout to rows of 12 KB met two liars,
so every lookup sent the full query. The median rose to 1.8 s, 105 answers took 5 to 7 s, and the generator ran 405 ms
late. Two diagnostic runs on other hosts passed, with 3% and 14% of the CPU idle at that point; at half the rate, 33%
was idle. The likely cause is therefore the host's capacity.

**A planted bug was missed.** The first `restored-quorum` let the stale mirrors catch up before they could agree with
each other, so ignoring all evidence passed 4 of 4 schedules. The mirrors that know better are now isolated or slow.
At 60 lookups/s, all twelve planted bugs were then caught on format 2, that one in 1 of 4 schedules.

The overload test on format 1 passed with peaks of 106 and 111 lookups/s, and goodputs of 97% and 88%, for seven and
five operators.

libFuzzer ran each of the 14 targets for 60 s with AddressSanitizer and coverage of zstd: 3.2 million inputs, no failure.
That run preceded the quorum query and the ranked search index.

## The promise check after root keys, history and search

A model that wrote none of the product listed the promises in the design and the manual, and compared them with the
harness.

| Promise | Before | Now |
|---|---|---|
| P1 to P5, idempotent retries, relayout, recovery from old and empty disks, overload | Checked | Unchanged |
| Keys rotate and certificates are revoked under load, without a refusal | Only without other faults | `rotation`, `rotation-combined`, `rotation-all-killed`. Clients keep their first configuration, and liars withhold the root chain |
| A node keeps its root document, and a mirror that loses it learns it again | Unchecked | Power losses and lost or restored machines cover that file |
| A search finds a whole title, at a fresh version, under P5's limits | No search ran under faults | A warm client and new clients search throughout every text schedule |
| The history has every acknowledged edit with its previous value, or reports a gap | Unchecked under random faults | Every edited key's history is compared after each schedule |
| Replacing an operator; forgeries with a retired key; import, revert and scopes; the probe; migration; the browser client | Unit, simulation or cluster tests | Still in no fault schedule |

No planted bug covers the three new checks. The lying proxy had two bugs of its own: it verified manifests with the first
root document, so it would have gone silent after a rotation, and it panicked on a head reply that decodes as an empty
answer.

Both campaigns ran seeds 1 to 100 in the release profile, two seeds on each of fifty 8-core hosts.

| Code | Passed | Answers | Edits | Failure |
|---|---|---|---|---|
| `8ad6bb1` | 99 | 9,346,255 | 161,277 | Seed 65: 110 stale answers |
| The same with the fix below | 99 | 9,334,112 | 161,536 | Seed 31: one answer after 5.6 s |

The overload test and the power losses on separate hosts ran on `8ad6bb1`; [docs/testing.md](../docs/testing.md#results)
has their figures.

**Five restored mirrors served a stale version** (seed 65, `restored-quorum`; fixed). They came back at version 14, and
reached the two mirrors at version 712 only over links of 20 KB/s. Those replied at once, but a mirror asked for evidence
only after the 4.4 s in which its old receipts expire. By then its own pull had filled the link, the next request timed
out, and the peer counted as unreachable. The publishers had lost their disks, and made their one offer before they had
recovered. The five reported version 69 for 3.5 s. A signed manifest proves the same whenever it is fetched, so the mirror now
asks for it before the first pull. Seed 65 then passed 12 of 12 runs; the old binary failed 12 of 12 at the same time.
Six more schedules of `restored-quorum`, `withheld-version` and `old-disks` passed, and a mirror test fails without the fix.

The early proof only bounds the version to 100 below the peer's. A mirror that is fewer versions behind, and whose pull of
those saturates the link, can still take its peers for unreachable. A stale answer then needs five such mirrors, three of
them restored with their high-water marks. No scenario covers that.

**One lookup exceeded the latency limit** (seed 31, `liars-and-lag`; not fixed, and counted as a failure). It made 12
attempts in 5.6 s while two operators reported false ranges and an honest one lagged by 7.4 s. The next slowest of 103,163
took 1.6 s, and the host had idle CPU time. The same seed passed in the first campaign. The likely cause, from the code and
not from a trace: the backoff after a failed attempt triples up to 1 s and is never reset, while the client's other
lookups raised its floor about every 0.35 s, so each retry had to find a common version again. A lower cap after version
refusals is the obvious change. It was left, because it alters the retry rules and no campaign could follow it.

### An attempt to shorten the backoff, reverted

The 5.6 s match the backoff's arithmetic: nine full queries wait 10 + 30 + 90 + 270 + 810 + 4 x 1,000 ms. Two changes
were tried. *Reset* restarts the backoff when another lookup raises the floor, and *wake* also ends the current delay.
The simulation is that of `two_liars_with_mixed_strategies_fail_no_lookup`, with 1,500 seeds and lags of up to 20 s.

| Client | Simulated lookups over 5 s, of 18,000 | Timeouts | On clusters |
|---|---|---|---|
| Unchanged | 176 | 1 | The campaigns above; seed 24 passed in both |
| Reset | 94 | 1 | 98 of 100 schedules; 9,355,266 answers and 162,352 edits, none wrong, stale or lost. Seeds 24 and 73 failed |
| Wake | 83 | 0 | Seed 24 failed in one of four runs. Eight runs of seeds 22, 31, 65, 72 and 73 passed |

Seed 24 (`stale-quorum`) had 2 refusals for overload with *reset* and 26 with *wake*, just after an outage. The likely
cause is that the waiting lookups all retry together. The samples are small, but a refusal is worse than a slow answer,
so both changes were reverted. The next thing to try is *reset* with jitter, and without resetting the count of
unavailable rounds. A first start of this campaign was lost to the ephemeral port range again.

The simulation's timeouts show a limit of P5 in the unchanged client too. Liars who sometimes answer correctly let other
lookups raise the floor again and again, above an honest operator that lags by up to 20 s, and one lookup can then wait
past its 30 s.

**Seed 73 counted two repeated shares among 813,410** (not explained; it passed three reruns and both earlier campaigns).
Reusing a query's randomness would repeat at least five. The log also counts a resend that it sees before the original.
Each request is its own task, and the generator was up to 156 ms late, so one delayed original with its two resends would
give exactly two. Those are identical bytes to one operator, and reveal nothing. This is an inference from the code: the
log does not keep the requests. It should record them, and say which rule each one broke.

The slow answers of the earlier seed 4 did not recur in either campaign. That seed now names another schedule, so this
does not explain them.

## The promise check after admission

A model that had written none of the product [reviewed the changes](independent-review.md#independent-review-of-admission-and-the-rebuilt-client)
and added nine scenarios and four lies. All runs used the release profile and one schedule at a time on each 8-core host.

| Code | Catalogue | Passed | Answers | Edits | Failures |
|---|---|---|---|---|---|
| `37291fe` | Old | 98 | 9,222,561 | 162,585 | Seeds 24 and 36 |
| `dba513b` | New | 98 | 9,585,671 | 175,585 | Seeds 1 and 64 |

No answer was wrong, stale, lost, backward or applied twice, and no share was repeated. Seeds 31, 65 and 73 of the old
catalogue passed, once each. Seed 73's old count remains unexplained by a trace, but the log no longer depends on order.

| Promise | What the records show |
|---|---|
| P1 | No repeat among 52 million shares, and four `matrix-bit-flip` episodes. Timing and independence of the key rest on the simulation and on reading |
| P2, P3, P4 | No violation. They include 21 episodes of imports and reverts, and four upgrades from `df4192e` |
| P5 with false advice | Holds after two fixes: 10 episodes in the campaign, and 24 more |
| P5 with lag, or after a long outage | **Fails** when the waiting lookups saturate the host |
| No refusal 2 s after an overload, or after a pause of all scan servers | 5 and 6 episodes. The harness checks refusals and its limit of 5 s, not a normal p99 |
| An upgrade or a replacement without a refusal | Two episodes each, with clients of the new release only |
| The default deadlines for key-dependent work | No `decoding_timed_out` within P5's limits, for the searches and the restarting reader |
| Migration from format 1; forgeries with a retired key; scopes; no share to a removed operator; browsers; a saturated link; the GPU | In no schedule of the campaign. The power losses on separate hosts were not repeated |

**Seed 36** (fixed). Two liars claimed overload 1.5 s after a third operator had restarted. The client remembered that one
as down, counted three, and refused a lookup without asking it.

**`false-advice`** (fixed). Three of eight schedules failed, each under `false-delay`; one had 28 timeouts after 9 to 11 attempts,
and a median above 1 s. The advice made each attempt wait 0.5 s, in which the client's other lookups raised the floor. That
restarted the lookup without blaming anybody. Those three seeds and nine more passed after the fix.

**Seeds 24, 1 and 64** (not fixed, and counted as failures). In each, thousands of lookups wait for a version and then
query together. Seed 24 had 60 refusals in the 0.3 s after `stale-quorum` had recovered. The other two ran `lag` on 14
and 28 scan servers; seed 64 had a median of 0.5 s before any lookup had to wait. These reruns only served the diagnosis:

| Client | Servers | Lookups/s | Seed 1 failed | Seed 64 failed |
|---|---|---|---|---|
| `dba513b` | `dba513b` | 1,200 | 3 of 5 | 4 of 4 |
| Before the two fixes | `dba513b` | 1,200 | 5 of 5 | 4 of 4 |
| `dba513b` | Before the shorter passes | 1,200 | 5 of 5 | 4 of 4 |
| `dba513b` | `df4192e` | 1,200 | 4 of 4; two more were stopped unfinished | Not run |
| `dba513b` | `dba513b` | 600 | 0 of 6 | Not run |

With `df4192e`'s servers the host had 0 to 1% of idle CPU time when the backlog ran. So neither the fixes nor admission
cause seed 1. The client of `df4192e` cannot run these schedules, so a regression in the client is not ruled out. The
next thing to try is a random delay, in proportion to its age, before a waiting lookup's first query.

**The overload test** failed once, on `2323dd9`: five operators answered 587/s, and 593 were required. The servers of
`df4192e` peaked at 782/s on that host, but failed too, with goodputs of 76% and 77% and answers after 3 to 4 s at p99. The run
on `dba513b` passed on another host, with 82% where 80% is required. Five operators thus have little margin.

**The harness's own mistakes.** The first flash crowd had no bound, and ran out of file descriptors. Four development builds
on four cores starved each other, and that trial was discarded. The planted bugs ran on the code of `2323dd9`, and all 15 were
caught; `ignore-newer-versions` by only 2 stale answers.

## The promise check after the link limiter

Seeds 101 to 125 add the migration from format 1, suspension and lost handshakes. Three planted bugs, in release builds at
200 lookups/s, show that their checks can fail: 138 and 200 lost edits, 337 queries to a suspended operator against 339, and 125
and 43 refusals. The last was first **missed** by seeds 1 to 4, and also by 106, 111 and 121. The bug needs an operator with a
single endpoint, which those presumably lack, so the patch names seeds 101 and 116.

One early run of seed 115 **failed**: a new reader was refused as `unavailable` with two operators down. Three schedules and a
connection flood shared four cores then, and the median latency was 1.6 s, so the connection gate is the likely cause. Alone on
those cores at 600 lookups/s, it and six schedules of `lag`, `stale-quorum`, `overload` and `all-paused` passed.

The campaign ran on `cf1b4c0`, two seeds in turn on each of 63 8-core hosts. 115 of 125 passed, among them 1, 24, 64 and 115.

| Promise | What the records show |
|---|---|
| P1 | No repeat among 63.7 million shares. Independence of the key rests on the simulation and on reading |
| P2, P3, P4, idempotent retries | No violation in 11,890,663 answers and 221,428 edits |
| P5 with lag, two down, two liars, suspension, overload and pauses | Holds |
| P5 just after more than two operators stop lying | **Fails** in seeds 101 and 120 |
| Rotation, relayout, upgrade, replacement, migration, old and lost disks | No episode failed |
| Imports and reverts | No wrong record, but seven schedules could not run theirs |
| Forgeries with a retired key, scopes, browsers, a saturated link, the GPU | In no schedule |

**Seed 120** (not fixed). Seven operators advised the highest `min-priority`. Clients obey advice for 1 s, so they shed 439
lookups after the lie had ended.

**Seed 101** (not fixed). Seven operators flipped bits in answers and metadata for 8 s. When they stopped, the waiting lookups
queried at once, the host had 5% of idle CPU time, and 295 lookups were refused. From the code, the backlog's limit covers
lookups that wait for a version but not for metadata. Counting those too is the next thing to try.

**Seeds 19, 32, 47, 68, 111, 118 and 119** imported after a migration or a loss of history. Such an import is now refused
without `--accept-gaps-before`, even for new keys, since any of them may have been deleted in the gap. The harness did not pass it.

**Seed 15** made 2,131 corruptions, of which one was detected and none changed an answer, so they missed the matrix. The injector
lists addresses only after a detection. The matrix probably moved after that, when the table grew.

The harness now passes the option that the refusal names, and lists addresses again after 64 corruptions. No check or limit
changed. With that, on the product code of `fdf88f3`, these eight seeds ran once more and passed. One pass does not prove the
cause of seed 15. Seeds 101 and 120 were not repeated.

## After the fixes that followed release 0.3.0

No idle host was available, so this is not the campaign as specified. 57 schedules ran at 40 lookups a second, from debug builds of two
commits in the middle of the fixes, on cores that compilers shared. None had a wrong, stale, lost, backward or twice-applied result.

| Set-up | Passed | Failed |
|---|---|---|
| Seeds 1 to 45 and 48, three at a time on four cores | 26 | 4 to 6, 11 to 14, 28 to 34, 40 to 44, 48 |
| Six of those failures again, alone on four cores | 31 to 33, 41, 43, 44 | |
| Alone on two cores | 49, 102, 103, 120, 126, 128, 129 | 46, 47, 101, 127 |

Three failures had a cause of their own, and each was fixed:

- Seed 14: a quorum with three paused replicas waited 10 s.
- Seed 101: two liars' overload advice shed one search (F390).
- Seed 32: the harness restored one publisher 40 ms before it had stopped another, so the restored one caught up.

The others missed time limits, or the flash crowd's minimum goodput (46). Starvation is the likely cause: concurrent schedules failed at the same
moments, latencies were seconds even between faults, and one schedule's flash crowd stalls the relays of all. That is shown only for the five that
passed alone without a change.

### The failed seeds again, on eight cores of their own

Twenty seeds ran with the campaign's settings: release builds, 1,200 lookups a second, one schedule at a time. They are 120, 32, and every seed that had failed above
without passing later. Other work saturated the host's other 24 cores, and these eight were at times half as fast. Of 1,795,657 answers, none was wrong, stale or backward. No edit was lost or applied twice.

| Code | Passed | Failed |
|---|---|---|
| `b2e31e2` | 4, 6, 47, 101, 120, 127 | 5 and 46 ([F501](bugs/F501-goodput-on-a-shared-core.md)); 14 ([F502](bugs/F502-late-operators-and-a-busy-client.md)) |
| `0bfc92d` | 11 to 13, 28 to 30, 32, 34, 40, 42 | 48 (F502) |

Seed 14 passed a second run, on `0bfc92d`, and still counts as a failure. Both bugs are open, so the campaign does not pass. The other 117 seeds have not run at these settings since
the release.

After the fixes of F401 to F404, 16 seeds with lost and restored disks ran on debug builds of `90270fc`, four at a time at 100 lookups a second on those cores: 2, 11, 12, 19, 25 to 27, 29, 30,
33, 36 and 126 to 130. None had a wrong, stale, lost or backward result. Seeds 36, 126 and 127 **failed** on latency or refusals. They ran side by side, and their latencies rose together
under different faults, which suggests a lack of CPU time. Each passed one run without the others, on `ba0ec1b`.

### After the fix of F502

With the campaign's settings on eight cores of a saturated host, seeds 14, 48 and 120 passed once each. Seed 101 **failed** once: 219 lookups that started just after seven
operators had stopped lying took 5 to 7 s, while the generator ran up to 272 ms late. Two diagnostic runs of the same binary took under 3 s there, and one of the client before the fix 3.6 s.
A traced run failed there too: see [F812](bugs/F812-slow-answers-after-an-outage.md).

## After the fixes of release 0.3.0's bugs

At afa598e, 60 seeds ran with four cores each, half of what a schedule needs, beside other work. 24 failed on latency, refusals or goodput, and none on
a wrong, stale, lost or backward result. Seeds 12, 13, 14 and 18 then ran with eight cores each, and only 13 failed (F812).

At f958d24, seeds 57-58, 71-82, 101-137 ran with eight cores each. Seed 101 failed on latency. Seven failed through an
[error of the harness](bugs/harness-history-marker.md), and passed once that was corrected. The other seeds did not run on that commit.

## Rules and constants of release 0.4.0

### Conditions of a schedule

Readers have the default options. A busy host makes a few miss the [decoding deadline](../docs/client.md#timing), so the generator's
clients may have five such refusals plus one in 20,000 lookups. The edit history must be whole from the last migration or loss of
a publisher majority.

A schedule fails on a violated promise, an answer that cannot be checked, reused query randomness or a panic, among
[other conditions](../journal/developer-docs-details.md#fault-harness). Those include timeouts on lookups, edits and recovery.
Simulated power loss discards unsynced writes. `torn-writes` instead keeps a random part of them, by 512-byte sector, and
undoes unsynced creations, renamings and deletions; its `--work-directory` must be on tmpfs.

The [random checkers](../reproductions/README.md#the-checkers) add what the harness lacks, such as partitions between scan servers,
readers in browsers, and the runbook's procedures.

A failed schedule keeps its directory, where `events.log` interleaves the faults with every node's log. Each schedule
needs up to eight cores; on a smaller host, lower `--jobs` or `--rate`.

## Release 0.4.0

The schedules ran once each with the campaign's settings: release builds, 1,200 lookups a second, and eight cores each of a virtual AMD EPYC host with 32.
Compilers and other tests saturated the other cores, so these eight were not idle in the hypervisor's view. A schedule took 73 to 131 s.
[docs/testing.md](../docs/testing.md#results) has the totals.

### Failures at 7faba1b9

| Seed and path | Failure | Generator late by | Stolen | Diagnosis |
|---|---|---|---|---|
| 2, direct | 2,919 refusals, 7,355 answers over 5 s | 2.7 s | 31% | It began 2 s after a forced recovery, in the second in which stolen time rose on the host's other cores too |
| 7, direct | 1,406 slow answers | 2.8 s | 28% | The generator was 0.4 s late before the first fault |
| 9, direct | One `decoding_timed_out` of the restarting reader, which has no allowance | 0.8 s | 25% | The median rose from 29 ms to 1.9 s with the stolen time |
| 144, relayed | 2,219 refusals | 3.6 s | 34% | It began with the stolen time, 18 s after the latest fault had begun |
| 151, relayed | 2 refusals, 760 slow answers | 2.2 s | 29% | It began and ended with the stolen time |
| 153, relayed | 426 refusals, 15,802 slow answers | 4.4 s | 33% | It began with the stolen time, and lagging operators prolonged it |
| 140, relayed | 1,802 refusals, 9,128 slow answers | 2.9 s | Not recorded | It began 2.5 s after two operators had started to lie. The load average was 194, and the curve is that of seed 144 |
| 142, relayed | 97 slow answers | 0.7 s | Not recorded | A relay lied while the backlog from a restart of every node was draining |
| 141, relayed | 6 slow answers | 0.4 s | Not recorded | Both relays paused; see below |
| 150, relayed | 38 refusals, 542 slow answers | 0.8 s | 16% | Both relays paused; see below |

*Stolen* is the highest share of the eight cores that the hypervisor withheld over three seconds. It is the likely cause of the first seven failures,
but no run on an idle host has confirmed that. Relayed lookups take 55 to 70% of the eight cores without any fault, so a backlog drains slowly.

**Both relays paused** has a cause in the client. While the cores are 55 to 77% idle, a reader waits up to 2.5 s for its relay and a second for the other one. About 3,000 lookups then go direct
together, and the oldest have half of the limit of 5 s left. The generator needed more than that. [relay-faults.md](relay-faults.md) has the earlier work on these two seeds.

A wrong guess: seed 140's relays logged `UnknownIssuer` for six addresses, which suggested that the harness's liars could not serve a relay's link. They were the other
operators' addresses, which `false-ranges` advertises as its own, and which a relay must reject.

### Other checks

| Check | Commit | Result |
|---|---|---|
| The planted bug `accept-old-announcement`, with a debug build on one core | fea6835b | Caught: 5,469 queries were sealed to an old key. Seeds 138 and 147 run that scenario without the bug, and passed |
| `scripts/check-upgrade` from 2dfb180, on one busy core | 7faba1b9 | **Failed**: 18,202 of 24,536 lookups timed out, and the generators were 2.9 s late. No answer was wrong, and no edit lost |
| The same with `RATE=10`, to test whether CPU time was the cause | 7faba1b9 | Passed in both orders, with 2,983 answers and no refusal |
| The archive, the npm package, the wheel and `cargo install --git`, outside the checkout | 274af73b | Each searched and fetched a record |

Earlier releases caught the other 20 planted bugs: 15 at 2323dd9, three at 5dbcd0f, and two when the relayed path was added.
`tpir-harness overload --record-count 400000` last ran at dba513b, on eight cores. Seven operators kept 93% of a peak of 1,006/s, refused within 202 ms at p99, and used 20 MiB more
memory. For five, the figures were 82% of 727/s, 23 ms and 10 MiB. Both recovered within 1 s.

### The release candidate

At 82af7615, three schedules ran side by side, and the host was less busy. The ten seeds above ran first, and each passed. That supports the diagnosis, but both runs count.
Seeds 141 and 150 passed with at most 4% stolen. The pause of both relays thus leaves little margin, and it is listed as K150.

`scripts/check-upgrade` from 2dfb180 passed in both orders at its default rate, on eight shared cores: 28,178 answers, no refusal, and a p99 of at most 83 ms.
`scripts/demo` built, fetched its record and served the page from a new clone of 5d42d08f, which reused compiled dependencies.

**Seed 131, relayed,** had 337 refusals and 284 slow answers in the backlog after a power loss of the whole cluster, with up to 19% stolen. It resembles
[F812](bugs/F812-slow-answers-after-an-outage.md), and is not fixed.

Seven more relayed schedules **failed** on time, after other work had saturated the host again:

| Seed | Failure | Stolen | Diagnosis |
|---|---|---|---|
| 8 and 96 | 810 and 2,137 refusals | 30%, 32% | They ran side by side under different faults, and both slowed down in the same second, with the stolen time |
| 100 | 139 refusals, 7,373 slow answers | 32% | It began with the stolen time, while only publishers had faults |
| 18 | 46 refusals, 2,604 slow answers | 24% | The backlog after many liars, as in F812. The cores were saturated before the stolen time rose |
| 73 | 202 refusals, 2,492 slow answers | 32% | Probably the backlog after `stale-quorum`; not examined further |
| 20 | 3 slow answers | 23% | The generator was 1.1 s late; not examined further |
| 86 | One refusal, probably the `decoding_timed_out` in its history | 22% | The generator was 0.4 s late then |

### Repeated shares that were resends

Direct seed 18 counted 8 repeated shares at 7faba1b9, and relayed seed 82 counted 6 at 82af7615. Both have four scan servers for each operator, and restart all of them.
The log permitted two resends of a mask. Since c3dc5b7b, the client [resends further](retry.md#retries), to endpoints that the round has not asked.

A harness that printed every share beyond the old limit ran these two seeds six times, and saw 235. Each was one mask and three identical resends to one operator, at two to four of its
endpoints. Those reveal nothing, so the check was wrong. It now permits one more resend for each further endpoint, and still fails any other repetition. A model that had not written
the change checked it against the client's rules. Three of those six runs shared their cores with other work and missed the time limits; the other three passed.

### Four schedules at once

The candidate then ran for twelve minutes on all 32 vCPUs, with nothing else on the host. Thirteen schedules failed, all by refusals or answers over 5 s. Direct seed 29 also took 2.3 s to resume edits.

| Seeds | Stolen | Generator late by | Diagnosis |
|---|---|---|---|
| Direct 29, 39, 61, 81, 94, 132; relayed 6, 27, 52, 60, 80, 94 | 24 to 41% | 1.0 to 6.6 s | Not examined one by one. No schedule that lost under 24% failed in this way, but two passed with 36% |
| Relayed 101 | 9% | 0.25 s | 52 slow answers. This seed failed before too (K18) |

These failures stand until a host with dedicated cores has run them. They do show that a client which is starved of CPU time lets lookups time out, instead of refusing the excess (K151).

## After release 0.4.0

One schedule ran at a time on eight vCPUs, with unchanged seeds, rate and limits. Compilers and other clusters used the host's other cores, and during the last four runs those eight too. The seeds that had failed on 0.4.0 ran first.

| Build | Path and seed | Result | Stolen |
|---|---|---|---|
| 0.4.0 with K151's fix | relayed 6 | Passed | 8.7% |
| 0.4.0 with K151's fix | relayed 8 | Passed | 5.6% |
| 0.4.0 with K151's fix | relayed 18 | Passed | 3.0% |
| 0.4.0 with K151's fix | relayed 20 | Passed | 6.8% |
| 0.4.0 with K151's fix | relayed 27 | Passed | 10.1% |
| 0.4.0 with K151's fix | relayed 52 | Passed | 14.2% |
| 0.4.0 with K151's fix | relayed 60 | Passed | 20.7% |
| 0.4.0 with K151's fix | relayed 73 | Passed | 9.0% |
| 0.4.0 with K151's fix | relayed 80 | Passed | 4.2% |
| 0.4.0 with K151's fix | relayed 82 | Passed | 2.0% |
| 0.4.0 with K151's fix | relayed 86 | Passed | 4.2% |
| 0.4.0 with K151's fix | relayed 94 | Passed | 2.6% |
| 0.4.0 with K151's fix | relayed 96 | Passed | 0.6% |
| 0.4.0 with K151's fix | relayed 100 | Passed | 13.7% |
| 0.4.0 with K151's fix | relayed 101 | Passed | 4.8% |
| 0.4.0 with K151's fix | relayed 131 | Passed | 2.4% |
| 0.4.0 with K151's fix | relayed 140 | Passed | 19.0% |
| 0.4.0 with K151's fix | relayed 141 | Passed | 8.8% |
| 0.4.0 with K151's fix | relayed 142 | Passed | 9.1% |
| 0.4.0 with K151's fix | relayed 144 | Passed | 0.5% |
| 0.4.0 with K151's fix | relayed 150 | Passed | 0.3% |
| 0.4.0 with K151's fix | relayed 151 | Passed | 0.6% |
| 0.4.0 with K151's fix | relayed 153 | Passed | 1.3% |
| 0.4.0 with K151's fix | direct 29 | Passed | 1.9% |
| 0.4.0 with K151's fix | direct 39 | Passed | 0.9% |
| 0.4.0 with K151's fix | direct 61 | Passed | 2.1% |
| 0.4.0 with K151's fix | direct 81 | Passed | 2.6% |
| 0.4.0 with K151's fix | direct 94 | Passed | 3.5% |
| 0.4.0 with K151's fix | direct 132 | Passed | 21.3% |
| 0.4.0 with K151's fix | direct 2 | **Failed** | 31.6% |
| 0.4.0 with K151's fix | direct 7 | Passed | 45.9% |
| 0.4.0 with K151's fix | direct 9 | **Failed** | 56.2% |
| 6a434e1b | relayed 141 | **Failed** | 2.8% |
| 6a434e1b | relayed 150 | **Failed** | 0.7% |
| 079034f7 | relayed 141 | Passed | 10.6% |
| 079034f7 | relayed 150 | Passed | 7.0% |

Every relayed seed that had failed passed with K151's fix alone, some with a fifth of the CPU time stolen. The diagnosis of 0.4.0, which blamed the host, was therefore wrong for them.
Direct seeds 2 and 9 are [F1275](bugs/F1275-slow-direct-lookups-on-starved-host.md). The failures of 6a434e1b were [F1274](bugs/F1274-paused-relays-exceed-short-timeout.md), which the new rules for relays had caused.

Not run: direct seed 18, every seed that had not failed before, all but two seeds on the final client, the overload harness and the random checkers' campaign.

### Beside the fixes to credit

The same settings. For an hour the host took 40 to 60% of the CPU time, while compilers and other clusters filled its other cores. We then stopped starting schedules above 15% stolen, and later stopped the queue. These are all runs, in order.

| Build | Path and seed | Result | Stolen |
|---|---|---|---|
| a8604e37 | direct 2 | Passed | 13.1% |
| a8604e37 | direct 9 | Passed | 8.8% |
| a8604e37 | direct 18 | Passed | 22.0% |
| a8604e37 | relayed 142 | Passed | 14.0% |
| a8604e37 | relayed 6 | **Failed** | 38.5% |
| a8604e37 | relayed 8 | **Failed** | 50.5% |
| a8604e37 | relayed 18 | **Failed** | 39.1% |
| a8604e37 | relayed 20 | **Failed** | 49.4% |
| a8604e37 | relayed 27 | Invalid: we deleted its data directories during the run | 16.5% |
| a8604e37 | relayed 6 | **Failed** | 49.2% |
| a8604e37 | relayed 8 | **Failed** | 55.8% |
| a8604e37 | relayed 27 | **Failed** | 59.2% |
| a8604e37 | relayed 18 | **Failed** | 52.5% |
| a8604e37 with the first change to the client | relayed 141 | **Failed** | 49.7% |
| a8604e37 with the first change to the client | relayed 150 | **Failed** | 57.4% |
| a8604e37 with the first change to the client | relayed 142 | **Failed** | 48.7% |
| a8604e37 | relayed 20 | Passed | 6.0% |
| A draft of 2325e080 | relayed 141 | **Failed** | 40.7% |
| A draft of 2325e080 | relayed 150 | **Failed** | 56.6% |
| A draft of 2325e080 | relayed 142 | **Failed** | 44.4% |
| A draft of 2325e080 | direct 2 | Passed | 50.2% |
| 2325e080 | relayed 141 | Passed | 7.8% |
| 2325e080 | relayed 150 | Passed | 2.3% |
| 2325e080 | relayed 142 | Passed | 8.0% |
| 483c720a | direct 5 | Passed | 7.6% |
| 483c720a | relayed 6 | Passed | 8.0% |
| 483c720a | direct 46 | **Failed** | 5.9% |
| 483c720a | relayed 8 | Passed | 12.0% |
| 483c720a | relayed 52 | Passed | 9.5% |
| 483c720a | direct 9 | Passed | 2.4% |
| 483c720a | relayed 18 | Passed | 1.5% |
| 483c720a | relayed 27 | Passed | 8.4% |

No run had a wrong, stale, backward or lost result. Every valid relayed run with over 38% stolen failed, by timeouts or slow answers, and every one with at most 14% passed. Each seed that failed thus has passed since, but only seed 20 with the same build,
and no run was repeated under a CPU quota. The lost CPU time is therefore the likely cause and not a proved one. With half of its eight cores, a schedule's load exceeds the capacity, and lookups then time out where they should be refused quickly.
Direct seed 46 is [F1390](bugs/F1390-goodput-of-28-servers-on-one-core.md). The other seeds, the overload harness and the random checkers did not run.
