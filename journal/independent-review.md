# Independent review of format 2

A model that wrote none of the code read the quorum query, the changed tests, the root documents, the layout switch and
the migration. A finding is *confirmed* only if a test or a local cluster showed it. Times are from one 32-vCPU host at a
load average of 110 to 170.

## P1 for the quorum query

| Question | Result |
|---|---|
| Can three operators see four shares of one polynomial? | No path found. An attempt binds each share to one operator, a resend repeats it, and every other retry draws a new sharing. Browsers refuse redirects and shared hosts. |
| Does a retry depend on the key? | No path found. Verification covers every bit of all decoded rows before anything parses them. The retry policy sees only reply kinds, times and that result. |
| Can a term change the number of lookups? | No. There are always four, and a list's key is cut to a valid length. |
| Does a record that fails to decode cause traffic? | No. |
| Do the expected known answers derive from verified rows? | Yes. The checksums and the written blocks are separate computations, each tied to a signed root. |
| Are the exhaustive checks real? | Yes. They call the product's generators, and show too that four operators do tell rows apart. |

The reviewer planted two bugs again, in its own way. Verifying one row of three failed 5 of the simulation's 13 privacy
and search tests. A generator seeded with the priority and the second failed 4.

### The first decoding showed whether a key was present (confirmed, fixed)

In Node.js and browsers, the decoder's result is collected after 5 ms. Only a present, compressed record made it unpack
the dictionary, and made the host compile Zstandard. Whatever exceeds 5 ms delays the next request and the close.

Milliseconds in `decodeRecord`, in new Node.js 20 processes, on a text table of 8,000 x 4 KB:

| Code | Present, first call | Absent, first call | Present, second call |
|---|---|---|---|
| As reviewed | 3.3 to 23.2; 6 of 8 above 5 | 0.6 to 1.4 | 1.1 to 2.5 |
| The dictionary is unpacked beforehand, for every key, and kept | 1.0 to 10.5; 3 of 8 above 5 | 0.8 to 2.2 | 0.2 to 0.4 |
| A fixed sample record is decoded beforehand too (chosen), during a build | 1.0 to 9.5; 6 of 8 above 5 | 0.2 to 0.5 | 0.3 to 0.5 |
| The same, after the build | 0.4 to 0.8, 5 runs | Not measured | 0.2 to 0.4 |

The guess that the dictionary was the whole cost was wrong. The outliers in the third row are unexplained. They may be
preemption by the host's optimising compiler: five runs without it took 0.4 to 0.9 ms, but so did five with it. The 5 ms
therefore remain a margin that a saturated device can exceed. A longer delay for the first lookup was rejected, because
the first *present* key may come later.

Read but not measured: neither the 5 ms nor the native client's 1 ms grew with the table's value limit. Both now add 1 ms
for each 50 KB of row width and value limit. That rate is an assumption about a slow phone.

## Tests

| Restored fault test | Compared with the test before it was weakened |
|---|---|
| Arrivals | Poisson, no `nice`, 2% cold and 60 s, as at first. The rate is 1,200/s instead of 800, on eight cores instead of two. |
| Bit flips | Stricter: eight detections, and one undetected error that changes an answer fails. It no longer runs on tables below 4 MiB or on text. |
| The 5 s limit | It excuses only the time in which the client's floor exceeds the fifth operator's version, and now counts from the scheduled start. |
| Overload | The peak is measured and bounded from above. But five operators were compared only with their own peak, so any collapse passed. They must now also reach 80% of five sevenths of the first peak. That limit has not been run. |

Of the other tests that changed or were deleted, these had lost strictness:

| Test | Loss | State |
|---|---|---|
| Replication model | Three bounds were one version lower, and a lost mirror disk was dropped from one case | Restored. All hold, with six versions in 15,822,931 states. |
| Concurrent lookups and the floor | A quorum's members answered together | Restored. Independent latencies pass with 2 repeats and a p99 of 239 ms. |
| Refusal under overload | No bound on attempts; twice the latency | At most three attempts. The latency follows from the quorum query. |
| Liars that pin versions | Failed at random when the first quorum lacked the liars | Twelve runs for each kind of liar. Each has the time limit, and one must restart. |
| Geometry | The budget for a cold lookup's bytes is gone | Open. The directory is now compressed, so its size needs a real table. |
| npm package | The limit rose from 200 to 220 KB with Zstandard | Open |
| Pacing | Four tests went with the old design | Accepted |

## Root documents

| Finding | State |
|---|---|
| A forced recovery continues at the Unix time in milliseconds, beyond a key's 2^36 versions. Raft committed that version, and the publishers exited. | Confirmed; fixed by the author, and checked again |
| After a retirement above the table's version, the next key could sign nothing, with the same result. | The same |
| An old copy of the key directory signed a second document with the same serial. `tpir owner publish` reported success although no node adopted it. | The same |
| Readers kept the root document only in memory, and ignored an invalid chain in their configuration. | Read; reported to the author |
| A retirement below a version that the old key signed cannot be undone. A mirror that was down at such a version does not start until its data and its high-water mark are deleted. | Confirmed; open |

## Layout switch and migration

Reading found no way to a wrong answer, a rollback or a lost edit. It covered the tail, the pause, a draft's lifetime,
the store's switch and its recovery, a mirror's veto, and the retirement of format 1 data.

One run combined them. A cluster of release 0.1.0 with 600 text records was migrated, and its export was unchanged. It
then rotated both keys, ran three relayouts with a publisher killed 1.0 to 1.8 s after each began, retired the old key, and
had every process killed. All 110 acknowledged puts and 36 deletes survived. A reader with the old configuration got 99
of 99 right answers, in version order.

# Independent review of admission and the rebuilt client

A model that wrote none of the product read the changes from `df4192e` on. A finding is *confirmed* only if a schedule of
the [fault campaign](fault-campaign.md#the-promise-check-after-admission) showed it.

## Changed tests

| Change | Verdict |
|---|---|
| The harness counts repeated shares independently of the log's order | As strict. Both rules accept exactly one full share, or one mask with at most two identical resends to its operator. The new one also accepts these in another order, and counts sharings instead of requests |
| The simulation skipped its check for complete attempts after any root document | Weaker: a key rotation removes nobody. It now skips only while the document lists other operators |
| `simulation/load.rs` runs the real controller | As strict or stricter: 2 s to recover instead of 5, and a goodput of 90% instead of 85%, though without the overload's first 2 s. Without early shedding it shows a missed latency, not the collapse of `df4192e` |
| `simulation/liars.rs` takes the last query instead of the last request | As strict: reports now follow it |
| The load generator sets `accepts_late_results` | Equal to what `df4192e` did, but no harness client ran the new default. The searches and the restarting reader now do. The benchmark's latencies lack 19 ms of a default client's wait |
| A restored machine's mark became detectable, and `OldBlocks` took its role | Weaker: only `restored-quorum` still had an undetectable rollback. Every random disk fault draws it again |
| A power loss rewrites only files that differ from their last fsync | As strict: the contents are the same |
| `retire-signing-keys` is retried, without a version | As strict: the same checks follow |
| The cluster tests repeat refused lookups with a new reader | Stricter: the floor no longer refuses for the mirrors |
| The mirror tests use signed acknowledgments | Stricter: the marks pass for originals, and one missing version replaces 101 |

## P1

No request, size, target or time was found to depend on the key or the term.

| Part | Reason |
|---|---|
| Attempts, rounds, retries, the health table | They see opaque shares, reply kinds, advice, times and one bit of verification. The priority and the sample number come from the lookup's generator |
| Reports | A suspect is cleared by verifying a whole decoded row with its answer, so the list depends only on the errors in the answers. The recipients are the quorum that verified, which depends on the same |
| Advice | It is an input from operators, and only orders or stops queries before the sharing is drawn |
| Deadlines | The driver sleeps to the deadline and never awaits the work. Late keys become four dummy keys, and every list key is cut to a valid length |

Not measured: work that has missed its deadline keeps running. On one core it can lengthen the next step's preparation,
from which that step's deadline is counted. A reader who repeats a search after `decoding_timed_out` shows that it was late.

## P5

| Finding | State |
|---|---|
| Two liars claim overload, while the client still remembers a third operator as down | Confirmed by seed 36, fixed. A failure now counts only if it is at most 100 ms older than the lookup |
| Two liars advise a long delay. Concurrent lookups overtake each attempt, which excluded nobody | Confirmed by `false-advice`, fixed. The slowest simulated lookup took 21 s and 41 attempts, and now 2.2 s and 6 |
| One nearby connection made distant new readers look like a queue on the link | Read, fixed |
| Anonymous reports can make readers avoid any two operators | Read. It costs two sevenths of the capacity, which the threat model states |
| Two liars that withhold their confirmation keep an old configuration from following a replacement | Read. The threat model states it |
| With two operators down, one failed new connection to a third refuses a new reader at once. `df4192e` retried for 1.2 s | Read, open. It is what keeps a shed browser to five connections |

Two liars alone cannot shed a lookup or name a suspect: both need three operators. The reviewer wrote the first two fixes,
so those have had no independent review.

## A cache of answers confirmed a guessed row (read, removed)

For fifteen minutes, scan servers kept their answers for a second, keyed by the mask, so that a resend needed no second
pass. A mask is a known multiple of `R(x) + selector(row, x)`, where `R` has degree at most 2. Three colluders and a guess
of the row therefore determine an honest member's mask exactly. Sending it to that member would have been answered
without a pass if, and only if, the guess was right. No test could have seen this, since the client's traffic was unchanged.
**No server state that an outsider can probe may depend on a share.** A cache would need a random token in its key that
only the client and that operator know.

# Confirming the fixes for lost corrections, misdrawn doses and leaks

A model that wrote none of the product ran the same scripts against local clusters of `feb287c` and `df4192e`.

| Reproduction | `df4192e` | `feb287c` |
|---|---|---|
| Restore after a correction to 650 mg and a bad import | 5000 mg | 650 mg |
| A feed meets three corrections, before and after their history expires | Undone | Kept, also after each publisher disk was replaced |
| Doses in Arabic, Hebrew and Markdown, in Chromium at 390 pixels | Reversed or cut | As written |
| Shares to two removed operators in 30 lookups: command line; Node.js | 47; 60 | 0; 0 |
| The page's first query, without and with a decoder stall of 700 ms | 88-89 ms; 762-792 ms | 103-106 ms; 106-113 ms |
| Term-dependent steps while three liars claim expiry | 101 | 1 |
| Undo after the back/forward cache; a double tap; `prepare` before the stored roots | All three leak | None |
| Readers refused beside 4,260 slow uploads to each of three servers, with `max_buffer_mib = 256` | 15 of 20 | 0 of 20 |
| A guide's position among 1,200 copies under another credential, for four kinds of prefix | Absent for `asthma` | Sixth or better |
| That credential's rank, wide row, reservation, relayout and rewrites | All take effect | Refused or bounded |

The slow uploads first failed to reproduce on the old release: it counts received bytes, not declared ones, and the last
100 KB must be filled by small requests. An upload at 4 KB/s survives that load. It is evicted if the other connections
reconnect and send 95 KB each, because a new connection then looks faster.

## Review of the changes up to the link limiter

Reading them for P1 to P5 found one fault, before it landed. A client cut its retries short if any operator advised
overload, so two liars that advised it and then failed could turn two lost handshakes into a refusal. A simulation reproduces
that. Only the advice of an operator that has not failed counts now.

Two costs were left, both from reading. Suspending two honest operators displaces reported liars from the advice. On a slow
link, a gap between the first heads opens connections to further replicas.
