# The promises of release 0.4.0, checked under faults

A model that wrote none of the product's code listed the promises, recorded clients while nodes failed, and compared the record with
each promise. **The release candidate, commit 82af7615, violated none of the promises that were checked.** Commit 7faba1b9 had one
violation, which is fixed. The last section lists what was not checked.

```sh
cargo build --release -p tpir && web/build.sh
sudo -E TPIR=$PWD/target/release/tpir experiments/promise-check/run /tmp/record --previous /PATH/TO/tpir-0.3.1 --seed 4
```

That took 13.5 minutes on eight AMD EPYC vCPUs with the `avx512-gfni` kernel and data in memory. Builds and other tests shared the
host, at a load average of 70 to 220, so no time here is a performance figure. Stolen time was not recorded.

## Method

The cluster has three publishers, seven mirrors, two scan replicas for each operator, two relays and 6,000 titled records.

| Clients | What they do |
|---|---|
| 22 readers | About 50 lookups and searches a second in all: the command line of this release and of 0.3.1, the npm package in Node.js 20, and the page in Chromium and Firefox. They are relayed, direct, or have `direct_fallback = false`. Some are new each time, some share a floor file, one is killed every 25 operations, and one page idles until its early masks expire |
| Four editors | About six edits a second. Three send atomic, conditional requests to the API and repeat old ones. One runs `tpir put` of both releases |

Each key has one editor, which repeats a request until it is acknowledged. The requests therefore determine every version's content,
and the checker builds its model from them alone. Each API editor also moves a marker word from one title to another atomically, which dates
a search's result. The recorder takes only process control, firewall rules and an HTTP client from the fixture of `reproductions/`.

Seven readers connect through a proxy that holds the local nodes' keys. It records every request, and can flip a bit in answers. These
readers draw each operation at random from seven classes of keys (such as absent, one byte, incompressible, a 256-byte key) and six of
terms (such as frequent, no match, misspelled, 701 bytes).

Two minutes without faults precede 33 scenarios in random order. Each states beforehand whether it exceeds a limit of P5. An operation
that overlaps such a scenario, or the 2 s after its recovery, may be refused. Every other check still applies to it.

| Kind | Scenarios |
|---|---|
| Killed, paused and cut off, each | One relay, two operators and the leader; both relays; one replica of each operator; three operators |
| Links | One relay cut off from all operators; both from three; two mirrors cut off for 64 s |
| Disks | An old mirror, an empty mirror and an empty leader; all publishers and two mirrors empty, or old; every mirror old with the publishers down; every disk old but one mirror's, which is down |
| Restarts | Every process killed; a rolling restart; five mirrors restart without publishers; servers and a relay resume after 64 s with their mirrors dead; a relay returns after 36 s and the other is killed |
| Corrupted answers | One relay; both relays and two operators; every server |
| Procedures | A relayout with a relay down; a signing key rotated and retired while a relay is paused |
| Random | Three series of 30 actions on two operators, a relay and a publisher |

## The promises

The identifiers P1 to P5 are those of the [threat model](../docs/threat-model.md#promises), and restate the brief's five promises. The counts are from the candidate's full run.

| Promise | Check | Count | Violations |
|---|---|---|---|
| P1: any three shares are uniform | Direct masks, decoded from the protocol's page. Five must show exactly one group. The nine bits of any three must be uniform, by coalition, key and client, at that group and over all groups | 3,622 queries, 442 distributions | 0 |
| P1: one size for every key | One length of share, and of relayed answer, for each version, matrix and kind | 95,142 shares | 0 |
| P1: each attempt has new randomness | No share goes to two operators or versions, and no HPKE context recurs | The same | 0 |
| P1: no retry, request or time depends on the key or term | Counts of requests, bytes each way, refusals and five intervals, compared between the classes of an operation and of its predecessor | 12,439 operations, 915 comparisons | 0 |
| No request holds a key or term | A word of the keys and terms is sought in paths, headers and bodies, also those to the page's origin | 100,867 requests | 0 |
| A relay hides the reader's address | No connection to an operator with `direct_fallback = false`, nor otherwise before the first fault | 16,361 connections | 0 |
| Native clients resume no TLS session | The proxy's handshakes | Those of them with TLS | 0 |
| No key or address is in a log, a metric, a client's errors, or the page's URL and title | Scan servers and relays log at `trace`, and store no file but root documents | 5,266 log lines | 0 |
| P2: the exact record or absence at its version | Value and title against the model, with 3,298 corrupted answers. Also `min_version` | 24,444 lookups | 0 |
| A search reads one version, and lists no deleted record | All hits must have existed together, and the marker exactly once | 12,200 searches | 0 |
| P3: an acknowledged edit survives | The last export equals the model, and both paths return each edited key. Versions follow the order of acknowledgment | 4,514 edits | 0 |
| P3: a repeated request is applied once | It returns its first version, also after the loss of every publisher's disk | 406 repetitions | 0 |
| P3: an edit is visible after 60 s | Every lookup and search. The oldest edit that a result lacked was 29.6 s old | 36,644 results | 0 |
| P4: versions never decrease | Across threads, processes, releases, restarts and page loads that share a floor | 44,812 comparisons | 0 |
| P5: five operators suffice, and no relay is needed | No refusal within the limits, apart from 11 for [late decoding](#late-decoding-depends-on-the-term-k12-known) | 34,632 operations | 0 |
| Otherwise a refusal is explicit | A code, and exit code 3 | 1,120 refusals | 0 |
| Edits work with a majority and five mirrors | Acknowledged within 20 s | 4,514 edits | 0 |
| Nodes recover unaided, and never crash | All are ready and an edit succeeds within 90 s; the slowest took 6.1 s | 33 scenarios | 0 |
| Clients of 0.3.1 keep working | All of the above that need no proxy | 2,827 operations | 0 |

## The checker can fail

After each run it plants 23 violations in the record, one at a time: for example one wrong byte, an old value under a new version, hits
of two versions, a version one lower, a lost edit, a repeated sealed query, and masks without randomness for one key. It found all 23 in the candidate's record.

The timing test has limited power. The planted delay for one key was 2 ms at first, which run 1 found and the noisier run 2 missed. It is
now 5 ms. Runs 3 and 7 had only the recorded readers and no faults (`--readers tapped --scenarios none --quiet-seconds 360`).
There it found no real delay. It found a planted one of 0.5 ms on the command line, and in Node.js of 0.5 ms in run 3 and 2 ms in run 7. Its power for the page was not measured.

## Runs

| Run | Commit | Seed | Content | Results | Edits | Violations |
|---|---|---|---|---|---|---|
| 1 | 7faba1b9 | 1 | 31 scenarios | 46,803 | 4,194 | 1 refusal (K140) |
| 2 | 7faba1b9 | 2 | 32 scenarios, two shards | 39,336 | 4,541 | 0, and one [false alarm](#the-testers-mistakes) |
| 3 | 7faba1b9 | 3 | Timing, 6 minutes | 12,461 | 2,988 | 0 |
| 4 | 7faba1b9 | 4 | No faults for 11 minutes, across the replacement of all seven sealing keys | 50,416 | 5,404 | 0 |
| 5 | 7faba1b9 | 7 | Seven scenarios, with the key rotation before the old disks | 4,662 | 756 | 1 refusal (K140) |
| 6 | 82af7615 | 4 | All 33 scenarios | 36,644 | 4,514 | 0 |
| 7 | 82af7615 | 3 | Timing, 6 minutes | 9,554 | 2,788 | 0 |
| 8 | 82af7615 | 4 | The pause of 64 s again | 1,919 | 478 | 0 |

Three short runs that debugged the recorder are left out. Scenarios were added after runs 1 and 2, so those seeds now give another order.

## Findings

### A client without the fallback refused while a relay worked (K140, fixed)

With `direct_fallback = false` and no working relay in its list, a client retried the relay whose avoidance ended first. That was the one that had just
died, for all six turns, so the client refused after 1.5 s without asking a relay that had recovered from a long outage. Run 1 showed it by chance.
The scenario "a relay returns after 36 s" showed it in run 5, and passes on the candidate. It needs a sequential reader: run 2 had only a concurrent one, and passed.

### Late decoding depends on the term (K12, known)

The leak needs no slow device. On busy server cores, Node.js refused these as `decoding_timed_out` in runs 1, 2 and 6:

| Operation | Refused | Of |
|---|---|---|
| A search for 701 bytes | 20 | 2,008 |
| A search for four words, three of them misspelled | 8 | 2,039 |
| A search for one or two words | 2 | 19,477 |
| A lookup | 3 | 46,667 |

The command line and the page had none in 56,233 operations. Operators see such a refusal only if the reader tries again, which these readers did not.
The checker counts these refusals and does not report them under P5.

### Concurrent searches in Node.js take seconds on busy cores

Without any fault, Node.js clients with four to six operations at a time had a median of 0.21 to 0.26 s for a search, and a p99 of 3.6 to 4.2 s. The p99 was
0.8 to 2.1 s for sequential ones. The cause was not isolated; the documented extension of deadlines after suspensions would explain it. No promise bounds this latency.

## The tester's mistakes

- Runs 1 and 2 showed the page's next query 12 to 18 ms earlier after an absent key, once predecessors were compared. The driver had pressed Back only after a found
  record, inside the next operation's time. With Back moved before the pause, runs 3, 4, 6 and 7 show no difference.
- In run 6, the pause of 64 s ended after about 48 s, because the shell that had started the run exited and the kernel resumed its process group.
  That scenario therefore tested nothing there. It now fails if a node resumes early, and run 8 repeated it.

## Not checked

| Promise | Why not |
|---|---|
| Masks inside sealed queries are uniform; early masks are completed once; no pad is reused | The proxy cannot open HPKE. It sees only sizes, times and contexts |
| The shares of full queries and of searches are uniform | Only their sizes and reuse were checked |
| The hybrid key exchange; relays over TLS; a page that a relay serves; the query that starts early | The proxy negotiates X25519, and the local relays use plain HTTP |
| Key-dependent delays below the test's power, ping acknowledgments, records over 4 KB | The host was noisy, and the table small |
| False version claims, forged manifests, the relay's audits, stolen keys, revocation, a replaced operator, wrong clocks | The only lie was a flipped bit between a client and a server |
| Power loss, torn writes, full or hanging disks, block-level rollback, memory errors | Processes were killed, and files were replaced by copies |
| Throughput, latency, overload, resource limits, GPUs | The load was light and closed loop |
| Imports, reverts, history, credentials, search quality, rendering, the apps' bindings, deployment commands, upgrades of nodes | They are outside this workload |
