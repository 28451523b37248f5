# Details behind the developer pages

The manual describes the product briefly. These are the tuning constants, mechanics and model sizes that its four
developer pages omit, as of `fbecbd3`. Each passage supplements the page that its section names.

## [testing.md](../docs/testing.md)

### Testing and benchmarking

| Command | What it runs |
|---|---|
| `.ci/run` | `scripts/lint` and `scripts/test` |
| `scripts/test` | Unit, simulation and cluster tests, one short fault schedule, the alert rules and the browser tests |
| `scripts/fault-campaign` | The full set of fault schedules |
| `scripts/check-planted-bugs` | The fault harness against deliberately broken builds |
| `scripts/test-gpu` | On an NVIDIA GPU: equality with the CPU kernel, bit flips, device faults and a fault schedule. CI runs the same engine tests on an emulator, which `TPIR_CLUSTER_DEVICE=emulator` selects for any local cluster. |
| `scripts/fuzz` | libFuzzer on the decoders |

### Benchmarking

Both commands exit with 0 if the history satisfies the [promises](../docs/threat-model.md#promises), 1 if it violates one, and 2 on
an error. `scripts/benchmark` does the same on a temporary cluster, and `scripts/find-peak DIR FIRST_RATE` finds the
highest rate with a p99 of at most 250 ms and no refusal. `scripts/measure-overload DIR PEAK_RATE` measures
overload, pauses, stalls, lies, a relayout and the loss of two operators. `scripts/check-upgrade OLD_TPIR NEW_TPIR` upgrades
one node at a time under load from both releases, and fails on a refusal. [performance.md](../docs/performance.md) has the measured figures.

### Load

The load is open loop. Lookups and edits arrive as Poisson processes, and latency counts from the scheduled
start. Of the lookups, 85% draw a key from a Zipf distribution over the table, 10% use a recently edited key,
and 5% use an absent key.

| Option | Default | Meaning |
|---|---|---|
| `--rate N[,N...]` | | Lookups per second. A list runs one stage for each rate. |
| `--duration`, `--warmup` | 10, 2 | Measured and unmeasured seconds of each stage. Warm-up answers are still checked. |
| `--cold-share` | 0 | Fraction of lookups by a new client: TLS handshakes, heads, the directory and the dictionary. |
| `--sticky-share` | 0 | Fraction of warm lookups that keep to one endpoint of each operator. The rest spread over all. |
| `--browser` | | Every lookup is by a [new browser](../docs/testing.md#browser-load). |
| `--visits` | | Each operation is a visit: a search for a popular record's whole title, then a lookup of the first hit. Every rate, latency and byte count is then per visit. A first hit with another title counts as wrong. |
| `--control-port PORT` | | The run is a [control](../docs/testing.md#control-runs). |
| `--max-keys N` | all | Use only the first N listed records. Listing two million takes 20 s or more. |
| `--zipf` | 0.99 | Exponent of the key distribution. |
| `--edits-per-hour` | 30000 | Updates, inserts (`--insert-share`) and deletes. |
| `--lookup-timeout` | 10 | Seconds until a lookup is refused. |
| `--threads` | from the rate | Lookup threads. Add more if `start_delay` grows while cores are idle. |
| `--stall-share`, `--stall-duration` | 0, 2 | The generator delays this fraction of replies by this many seconds. |
| `--corrupt-operators 1,2` | | The generator flips one bit in each answer from these operators. |
| `--fault-intervals 60..120` | whole run | When stalls and corruption apply. |

Intervals are in seconds from the start of the first warm-up. The warm clients of one thread share connections
and their knowledge of versions; each has its own version floor.

A generator that runs out of file descriptors, local ports or socket memory stops, undoes its edits, names the limit
and exits with 2. It prints no report.

### Browser load

With `--browser`, each lookup comes from a new reader that contacts only the operators' `browser_urls`. It uses the key
exchange X25519MLKEM768 and a browser's request headers, and leaves its connections open until the servers
[evict](../docs/configuration.md#every-role-node) them or the run ends.

```sh
tpir cluster up --dir demo --import guides.jsonl --browser-tls --detach
tpir bench --config demo/client.toml --editor-config demo/editor.toml --browser --rate 200 --duration 30
```

The URLs must be `https://`, and the run does not start if a server presents a chain below 1,500 bytes.

A benchmark chain has a P-256 key and two certificates of 2.6 KB together. An RSA certificate costs a server more.

The generators together need a file descriptor and about 45 KB for each connection that the servers keep: for each URL,
the smaller of `max_connections` and about 120 s of arrivals.
`--browser-tls` lowers `max_connections` so that one generator fits the
host's `ulimit -Hn`. Against other hosts, set `net.ipv4.tcp_tw_reuse=1` on the generator's, or closed connections
occupy its ports for a minute.

### Control runs

A control has the connections, round trips and bytes of `--browser`, but no scan and no injected fault. It shows what the
network and the generators allow. Its message sizes come from one real lookup, and its answers count as `unchecked`.

### Effect on the table

The generator works on any table. It takes the initial contents from the publisher's listing of keys and value
hashes, so its memory depends on the number of records and not on their size: about 350 MB for two million.
Nobody else may edit the table during the run: the checker would report those changes as wrong answers.

Generated edits touch only the generator's own records (`tpir-bench/...`) and unmodified records of a
`--synthetic` table. Each is a compare-and-set. After the run, also after one Ctrl-C, the generator deletes its
records and restores the synthetic ones, unless `--keep-edits` is set or the publisher is unreachable.

Edited values are as long as the table's. In a text table they are passages from up to 512 sampled records, so they
compress alike, and have no title, so no search finds them. In a binary table they are random bytes.

Inserts can grow the table's geometry, which only a relayout shrinks; `--edits-per-hour 0` leaves the table untouched.

### Traces

`--table FILE` names the JSON Lines file that the cluster was created from. Keys that the trace does not edit
are then checked against that file instead of the publisher's listing.

### Several hosts

A single generator does not know the others' edits, so its own report counts differing answers as `unchecked`.
Only the merged report is a complete check. A run counts only if its `late_generators` is empty. Allow a core for
every 50 new browsers a second, and record the servers' stolen CPU time from `/proc/stat`.

### History format

A history is JSON Lines, compressed with gzip if the name ends in `.gz`. It starts with `history_format` and
`header`, continues with `initial`, `lookup`, `edit`, `retry`, `audit`, `usage` and `available` entries, and
closes with `end`. It holds keys and 64-bit value hashes, but no values.
[`crates/testing/bench/src/history/mod.rs`](../crates/testing/bench/src/history/mod.rs) defines the entries.

### Fault harness

A seed fixes the table, the shard and replica counts, the load and a sequence of episodes. An episode is a set of
concurrent faults drawn from one scenario. A seed does not fix thread scheduling or the liars' random bytes, so a race
may need several runs. Adding a scenario changes every seed's schedule. The upgrade scenarios need the previous
release's executable in `--previous-tpir`, which `scripts/fault-campaign` builds.

A schedule fails if any of these happens:

- The history violates a promise, or contains an answer that could not be checked.
- A lookup within P5's limit takes over 5 s, apart from the time in which its client's floor exceeds the fifth
  operator's version.
- An edit is never acknowledged, or takes over 5 s in a scenario that leaves a quorum.
- The cluster has not fully recovered 60 s after an episode.
- A relayout fails, or switches before an honest operator is ready.
- After a key rotation, a node lacks the newest root document, or a publisher or mirror serves a revoked certificate.
- In a text table, a search for a whole title misses its record or returns a hit that the table lacks. Searches also
  count as lookups for freshness, refusals and latency.
- The edit history lacks an acknowledged edit, lists another, or has a wrong previous value. A reported gap is allowed
  only if one episode damaged the disks of a majority of the publishers.
- Two queries share their randomness, under any weights, and one is not an identical resend of a mask to the same operator.
- An import or a revert leaves other records than expected, or an import succeeds while no mirror can receive it.
- A lookup is refused over 2 s after an overload or a pause of all scan servers.
- No client follows the replacement of an operator.
- A node panics, or exits without a disk fault.

A failed schedule keeps its directory. `events.log` there interleaves the faults with every node's log, on the same
clock as `history.jsonl`. Lookups arrive as a Poisson process, and each schedule needs up to eight cores at the default
rate. On a host with less, lookups time out and the report shows that the generator started them late; lower `--jobs` or
`--rate`.

| Fault | Mechanism |
|---|---|
| Kill, graceful stop, pause | SIGKILL, SIGTERM, SIGSTOP |
| Power loss | A preloaded library saves each file at its fsyncs, and the files revert. Only `torn-writes` simulates torn writes and lost directory entries. |
| Partitions, one-way too; delays | A TCP relay for each ordered pair of publishers and mirrors, and from each scan server to its mirror. Links between scan servers have none. |
| Clients cut from an operator | The clients' transport holds the requests. |
| Constant lag | A proxy withholds versions from an operator's scan servers. |
| Wall clock steps | libfaketime |
| Old, empty or bit-flipped disk; crash during snapshot installation | Changes to the data directory, with or without the high-water mark. A rollback block by block is a copy whose mark is bound again. |
| Second `table create`; `table recover`; `table relayout` | The real commands. A fault at a step of a relayout starts when a node logs that step. |
| Rotation of the root key and the signing key; revocation of three certificates | The runbook's commands and rolling restart. The clients keep their first configuration. |
| `import`, `revert` | The real commands, killed and repeated |
| Upgrade; replacement of an operator | The runbook's rolling restart. The new operator has a new CA and an empty disk, at the old addresses. |
| Overload | 1,000 more new readers a second, while all scan servers share one core |
| Full disk | A file size limit of zero |
| Error in a matrix | Writes to `/proc/PID/mem`, one byte at a time, until the server has detected eight. No error may change an answer. |
| Lies, including false advice and reports | The lying proxy |

The generator's clients wait for late decoding. The searches and one restarting reader keep the default
[deadlines](../docs/client.md#timing), and a miss counts as a refusal.

### Lying proxy

The proxy holds an operator's identity and alters the replies of its real servers. To put it in front of operators
of a running local cluster:

Two more commands act on a running local cluster, to measure latency under faults:

```sh
tpir-harness pause --dir demo --duration 60    # each scan server is paused for 2 s at a time, 2% of the time
tpir-harness lag --dir demo --duration 60      # mirrors are repeatedly paused, from 0 s (operator 1) to 5 s (operator 7)
```

### Overload

`tpir-harness overload` measures a cluster's peak goodput over a range of rates and offers three times that peak for
15 s, first with seven operators and then with five. It requires a goodput of 80% to 110% of the peak, refusals within 1 s
at p99, at most 64 MiB of additional memory in any scan server, and recovery within 5 s. The goodput of five operators
must also reach 80% of five sevenths of the first peak. It needs eight idle cores.

It uses the portable kernel, which keeps the peak low enough to exceed on one host.

### Planted bugs

[`crates/testing/harness/planted-bugs`](../crates/testing/harness/planted-bugs) holds one patch for each bug. The script applies each to
a scratch copy of the repository and requires the harness to report the matching violation.

| Patch | Promise | Reported as |
|---|---|---|
| `reuse-randomness` | P1 | Repeated shares |
| `skip-known-answers` | P1 | An undetected error in an answer |
| `skip-verification` | P2 | `wrong` |
| `acknowledge-before-fsync` | P3 | `lost`, or no recovery after a power loss |
| `skip-segment-fsync` | P3 | No recovery after a power loss |
| `forget-request-ids` | P3 | `applied_twice` |
| `confirm-unacknowledged-import` | P3 | The import does not wait |
| `revert-later-edits` | P3 | A later edit is undone |
| `skip-lease` | P3 | `stale` |
| `ignore-newer-versions` | P3 | `stale` |
| `recover-with-five-mirrors` | P3 | The leader does not wait |
| `switch-with-five-operators` | P5 | The relayout does not wait |
| `forget-floor` | P4 | `backward` |
| `wait-for-intact-mirrors`, `obey-two-advisers` | P5 | Refusals |

### Model checking

`crates/testing/model` checks the rules behind P3 with stateright: an acknowledged edit is never lost, and no lookup misses it
after 60 s. The checker visits every state within the bounds below. The models are written separately from the servers,
and call the servers' own `HeadClaims`, `MirrorTally`, `LeaseWithdrawal` and `Lease`. They check safety, and that
recovery completes once the faults stop.

### Replication model

Seven operators and one observed edit. Any message may be lost. Liars send every receipt, claim the lowest head, answer
at any version and supply any version that was ever signed. The Raft group is one node, and each round of head requests
is one step. The publisher's limit of 8 unacknowledged versions and its epoch gap of 100 are scaled to 2 and 3.

Four properties hold:

- Fewer than five operators ever lease a version without the acknowledged edit.
- A confirmed leader has the acknowledged edit.
- The highest signed version contains the acknowledged edit.
- No version number is signed for two contents.

A *lost* disk is empty. An *old* one is a restored data directory beside a current high-water mark; old publishers may
also have no mark. A *copy* has a copied mark too, and a *restored host* an old mark that passes for the original.
Signed acknowledgments are modelled only where a row names them, and in the liveness of lookups.

| Liars | Other faults, in any order | Versions | States |
|---|---|---|---|
| 2 | 3 lost mirror disks | 2 | 256,164 |
| 2 | 2 lost mirror disks, 1 restart | 2 | 102,474 |
| 2 | 2 lost mirror disks, loss of every publisher disk | 3 | 1,435,210 |
| 2 | 3 old mirror disks, old publisher disks | 2 | 305,585 |
| 2 | 1 failover, 2 losses and 1 rollback of every publisher disk | 5 | 3,174,947 |
| 2 | 3 copied mirrors | 2 | 33,717 |
| 2; 0 | 2; 3 copied mirrors, every publisher copied | 3; 2 | 745,906; 204,277 |
| 1 | 1 lost mirror disk, every publisher host restored | 3 | 91,660 |
| 1 | 1 restored mirror host, 1 lost mirror disk, loss of every publisher disk | 2 | 37,046 |
| 0 | 2 restored mirror hosts, loss of every publisher disk | 2 | 9,335 |
| 1; 2 | 3; 2 restored mirror hosts that receive the honest mirrors' acknowledgments, and versions after any delay | 2 | 970,624; 65,018 |
| 3, with `ack_quorum = 6` | 2 lost mirror disks, 1 restart | 2 | 31,444 |

### Liveness

From every reachable state, the faults stop and the honest nodes take their enabled steps in rounds. The liars stop
replying, except that they show the acknowledgment and the highest signed version, and withhold both.

| Honest operators | Faults | Result | States |
|---|---|---|---|
| 5 | 1 lost and 1 old mirror disk, 1 failover | Edits and lookups resume. | 42,265 |
| 5 | A new table with empty mirrors, 1 failover | Edits and lookups start. | 87,848 |
| 7 | 1 old mirror disk, 1 loss and 1 rollback of every publisher disk | Edits and lookups resume. | 11,220 |
| 5 | 1 mirror restart, 1 failover, then no publisher | Lookups resume. | 95,953 |

### Relayout model

One switch, with three replicas, any restarts and changes of leader, and orders that are obeyed after any delay. The model
calls the leader's `DraftReadiness`. Once the switch is committed, a majority of the replicas can apply it, and five honest
operators can follow it without a snapshot.

| Liars that claim the draft | `--allow-missing-operators` | States |
|---|---|---|
| 2 | no | 103,475 |
| 0 | yes | 416,229 |

### Lease and vote bound models

| Model | Faults and bounds | Property | States |
|---|---|---|---|
| A scan server's lease | 90 s, 3 polls delayed at will; a boot clock that stops, or a wall clock that steps once | The old version is not served 60 s after the acknowledgment. | 487,557 |
| Lease withdrawal | A restored mirror host receives an acknowledgment at any step of a poll; any reply is lost | One poll later, no lower version is served. | 674 |
| A publisher replica's vote bound | 3 replicas, 2 terms, 2 entries, 2 old or empty disks in succession | No log index is committed with two entries. | 400,463 |
| The same | 5 replicas, of which 2 campaign in 1 term; 2 entries; 1 old or empty disk, after which all 4 peers reply | The same | 1,179,296 |

### Weakened rules

The checker must also refute each of these changes.

| Role | Change |
|---|---|
| Mirror | Sends a receipt before the fsync; reports a head without catching up; counts a lost or copied disk as intact; lets an acknowledgment expire; takes a manifest for one; does not wait for lost receipts to expire; has no high-water mark; trusts an unconfirmed leader |
| Withdrawal | None; sent once; decided before the deltas are read; followed by the earlier head |
| Leader | Acknowledges at four receipts; signs an acknowledgment without receipts; answers before it is stored; trusts a copied mark; skips the mirror comparison; begins no epoch; needs no receipts before, or after, an epoch's first version; has no limit on unacknowledged versions; treats an adopted genesis as a new table; always needs five intact mirrors |
| Replica | Ignores its peers' votes; ignores their logs; asks only one peer |
| Relayout | A restart loses the draft; only the leader needs it; a node discards it before reaching the leader's head; a deposed leader discards it |
| Scan server | Times the lease from the reply; uses only the boot clock, or only the wall clock; leases for 90 s |

## [architecture.md](../docs/architecture.md)

### An edit

A table grows by ordinary versions, which add rows or widen them. Only a [relayout](../docs/editing.md#relayout) shrinks it or
changes its dictionary. Clients fetch metadata by hash, so they need no special path for either.
[replication.md](../docs/replication.md) describes the publisher and the mirrors.

### Circular scan

A matrix is cut into bands of 2,048 groups. The scan visits the bands in a circle, and a query joins at the next band and
leaves after one pass. The batch is whatever is in progress, so it grows with the load. Quorum queries and full queries
share one batch; a full query costs twice the time and has three times the answer.

The columns are divided into stripes, slightly more than there are threads. Each band of a stripe is one step, and any
thread takes the step of either matrix that is due first, so one slow core does not delay every query. Scan threads run
at niceness 10, below the threads that handle connections.

### Scan pacing

A pass reads the whole matrix for however few queries it has, so the scan waits between steps to collect larger batches.
The target pass is a tenth of `max_backlog_ms`, 40 ms by default.

| Load | Pass | Scan CPU use |
|---|---|---|
| Occasional queries | At once, on every thread | Per query |
| Light | Four times its CPU time per core, and at least a tenth of the target | At most a quarter of the cores for each matrix |
| Moderate | The target | Rises with the load |
| Near capacity | Up to twice the target | Half of the host's cores, which leaves the rest to connections |
| At capacity | Longer | All cores |

Set `core_share` when several busy servers share a host; `tpir cluster up` does so. It replaces `thread_count` as the
number of cores above, and the threads beyond it run only while fewer than eight queries are in progress. The server
also lets a pass take up to three times the target before its scan uses more than 60% of that share.

With `core_share` and 32 or more queries in progress, an idle I/O thread waits 8 ms before it polls, so that one wake-up
handles many messages.

### Versions and leases

The bands hold the newest version. The changed bytes of the last 30 s are kept as deltas. Once in each pass, the scan
applies new versions to the bands and corrects every answer in progress to the version that its query named. A query
that joined in the middle of a pass has seen two versions of the bands, and the correction covers both parts.

A server answers at version *v* only if a head request that it sent to its mirror within the last 30 s showed a head of
at most *v*. This lease expires on the boot-time clock or the wall clock, whichever is first. A query for a newer
version than the server has waits up to 200 ms and is then refused.

Deltas take memory in proportion to the edit rate: 30 s of changed bytes, divided between the shards. The publisher's
[pacing](../docs/replication.md#pacing) bounds that; a bulk release at the default 32 MB/s adds up to about 1 GB to each replica.

### Switching layouts

When the mirror holds a draft, the server loads it beside the served matrices, scans it once to check it, and reports it
in its polls. The first version of the new layout is a delta to that draft, so the switch refuses no query. The old
matrices are freed 30 s later, when their last version expires. Until then the server needs memory for both layouts.

A server that lagged at the switch skips to the new layout and drops its older versions. One without the draft reloads.

### Known-answer check

A memory error at an honest operator would make a lookup's failure depend on that operator's share. Every kernel call
therefore includes eight secret masks, whose expected answers never derive from the bytes in the matrix.

| Step | Check |
|---|---|
| The mirror reads a row | It computes a 4-byte linear checksum of every 64 bytes, then the row's hash, and only then the bytes to send. |
| The scan server receives it | It verifies the old and new row hashes against the signed Merkle roots. |
| The bytes enter the matrix and the delta log | The checksums accumulate separately into the checksums of the eight answers. |
| Merkle paths change | The bytes come from the stored tree, and the checksums from nodes that are recomputed up to the previous root. |
| A band or a set of deltas is scanned | The eight answers must have the accumulated checksums. |

Every error within one byte is detected, as is every error of up to four bits in a 64-byte plane. On a mismatch the server
withholds every answer in progress, counts `tpir_scan_check_failures_total` and reloads its matrices. A wrong row hash
also causes a reload. The check does not cover a query's own share and answer, where an error spoils that answer whatever
the share is, nor the kernel's working memory and a few counters, such as the current version number.

### GPU scan

With a [device](../docs/capacity.md#gpu), the engine keeps each matrix in device memory, in bands of 256 groups. `crates/operator/device`
only adds bands, XORs pieces into them and multiplies a batch by a list of bands. Its binary tensor kernels (`wgmma` on
Hopper, `mma` elsewhere) are generated as PTX, and compared with the CPU kernel at every start.

- A pass is one product over all bands, without pacing. Queries that arrive meanwhile form the next batch.
- A device row includes the first proof tier. The CPU computes the other two while it waits.
- Each recent delta is one more row, which a query at an older version selects. They may take twice the matrix's memory;
  the CPU corrects for older ones.
- Each band has its own secret masks, and the sum of their known answers checks every pass.

### Shards and replicas

Shard *i* of *S* holds every 192-byte block of a group whose index is *i* modulo *S*. The last shard also holds the
Merkle paths. Any server accepts a query, sends it in batches to one replica of each other shard, and assembles the
answer. If that replica fails or stops sending heartbeats, it asks another. Use one shard unless the matrix exceeds a
host's memory, or one read of it takes more than about 100 ms.

An operator's servers find each other through heartbeats, five a second, starting from `seed_addresses`. A heartbeat
carries the sender's [delay](../docs/architecture.md#overload) and its weight, which is its measured capacity in queries per second.

- Clients that follow the head reply, and servers that need another shard, draw a replica by weight.
- A replica is late if its delay exceeds three target passes. It then forwards the excess fraction of its queries to replicas
  that are not late, and lowers its weight by that fraction. This balances browsers, which ignore weights.

### Overload

One controller adds the delays of the scan, the I/O threads, TLS handshakes and the link. From 60% of `max_backlog_ms`, it
admits only the fraction of the offered work that the server completes, less what drains the excess delay. The metric
`tpir_admitted_ratio` shows that fraction.

Keep the scan hosts' clocks within 5 ms, or operators shed different connections. The link's delay is the least that any
client sees, so slow clients cause no shedding.

### Kernel

`crates/operator/kernel` answers a batch of queries with one matrix product: queries times the operator's matrix, which has three
bit planes for each group of six rows. A mask needs one binary product for each plane. Karatsuba's method turns a full
query's GF(8) product into six: those three, and three of sums of two planes. Both use the same loops, and take turns on
each block while it is in cache. The kernel is single-threaded; a scan server gives each thread its own columns.

A server uses the first kernel that its CPU supports. No compiler flags are needed.

| Name | Requires | Method |
|---|---|---|
| `avx512-gfni` | AVX-512 F and BW, GFNI | 8 x 8 bit-matrix products |
| `avx2-gfni` | AVX2, GFNI | the same |
| `avx512` | AVX-512 F and BW | Four Russians tables |
| `avx2` | AVX2 | the same |
| `portable` | nothing | the same |

**GFNI.** `vgf2p8affineqb` multiplies 8 queries by 8 rows by 64 columns. The matrix is stored as 8 x 8 bit matrices,
ordered by block, strip of columns, plane and row, so a scan reads memory sequentially. One call:

1. Transposes the shares into words of 8 queries by 8 rows. Batches above 640 are split so that these stay in cache.
2. Runs the inner loop for each strip, binary product and tile of up to 96 queries. The tile's sums stay in 24
   registers for the whole band, plane sums are formed in registers, and every iteration prefetches the matrix.
3. After each block, combines the products, transposes them and adds them to the answers.

**Four Russians.** A table in L1 holds all sums of 2 to 6 consecutive rows, and each query selects one entry with its
share bits. Larger batches use larger tables.

Bands of 2 MiB or more request transparent huge pages, so `/sys/kernel/mm/transparent_hugepage/enabled` should be
`madvise` or `always`. A thread's working memory stays under 2 MB with GFNI and 6 MB without. The GFNI kernels round a
batch up to a multiple of 8 queries.

All unsafe code is in `instruction_set/`. A value of an instruction set type can be obtained only through CPU feature
detection, and its methods wrap intrinsics that take no pointers. The only other unsafe call is the prefetch hint. All
loads and stores go through slices.

The journal has the measurements behind the [blocking](../journal/kernel-blocking.md), and the reasons why
[Strassen](../journal/kernel-strassen.md) and [tables beside GFNI](../journal/kernel-four-russians.md) are not used.

### Crates

| Layer | Crates |
|---|---|
| Algorithms and formats, no I/O | `pir` (field, shares, decoding), `kernel`, `table` (rows, compression, directory, Merkle trees, manifests, root documents), `placement`, `search`, `protocol` (wire messages), `feed` (an operator's rows, deltas and checksums) |
| Infrastructure | `net` (TLS and HTTP client), `node` (listeners, logs, metrics), `authority` (certificate issuing), `store` (durable table), `replication`, `migration` (from format 1), `device` (GPU driver and kernels), `engine` (scan threads, versions of a matrix), `capacity` (scan rate, hardware plan) |
| Clients | `client` (sans-I/O core and native transport), `wasm` and `wasm-bindings` (for `web/`), `bindings` (Kotlin, Swift, Python), `editor` (edit API, import, export) |
| Servers | `publisher`, `mirror`, `scan` |
| Command line | `deploy` (keys, node directories, local clusters), `probe` (names faulty endpoints), `bench` (load generator, history checker), `cli` |
| Verification | `harness` (faults), `model` (model checking), `fuzzing`, `testing` |

## [replication.md](../docs/replication.md)

### Pacing

A changed row costs every scan server work, so the leader caps versions and the bytes of changed rows per second, with
bursts of half a second. An edit that arrives below the caps starts a version at once.

Under load there are five versions a second. A version of fewer than four small requests counts as a fraction of one, so
an editor that waits for each acknowledgment can make 20 edits a second (`edits.sequential_edits_per_second`).

Requests of up to 16 operations go first, so a bulk release delays a single edit by about one version. They have their
own cap, 64 MB/s by default. Larger requests get 32 MB/s, falling to a tenth of that as small requests reach their cap.

### Routes

All are `POST` over mutual TLS. The messages are in `crates/core/protocol/src/replication.rs` and `feed.rs`.

| Path | Caller | Reply |
|---|---|---|
| `/v1/replication/head` | owner, any operator | The source's newest version and acknowledgment, as soon as one is newer than the caller's or after 1 s |
| `/v1/replication/evidence` | owner, any operator | The signed manifests of the source's head and high-water mark |
| `/v1/replication/recovery` | owner | On a publisher: the mirrors that a new leader waits for, and the [override](../docs/runbook.md#recover-the-publisher) |
| `/v1/replication/versions` | owner, any operator | About 4 MiB of consecutive versions (at most 128 MiB), or "snapshot required" |
| `/v1/replication/snapshot` | owner, any operator | A stream: manifest, metadata, leaf hashes, rows, and the newest 1,048,576 request ids |
| `/v1/replication/draft` | owner, any operator | The draft of a [relayout](../docs/editing.md#relayout), as a snapshot without request ids |
| `/v1/feed/load` | own operator | A stream of one shard of the operator's matrices, at the newest version or of the draft |
| `/v1/feed/poll` | own operator | The mirror's head and draft, and the row deltas after the caller's version |

### Untrusted sources

A mirror checks each version's signature, predecessor, patches, row format, key placement in the changed rows,
directory and Merkle roots before it commits. It checks each snapshot frame against the signed manifest on arrival.
Every source has its own task, and `tpir_mirror_pull_failures_total` counts its failed or rejected replies.

| A source | Effect |
|---|---|
| Sends wrong, repeated or oversized data | The transfer ends at the first such frame. |
| Stalls while sending versions | Other sources proceed after 300 ms. |
| Sends a snapshot slowly | It loses its turn 5 s behind a pace of 16 MB/s (a publisher: 20 s, 1 MB/s). Each retry doubles the time and quarters the pace. |
| Demands a snapshot needlessly | A serving mirror complies after 1 s for a publisher or three mirrors, and otherwise after 60 s. |
| Offers an old version | A mirror never moves to a lower version number. |

One snapshot is downloaded at a time, in turn. When no publisher is reachable, each liar can therefore delay a rebuild
by one transfer at the least pace: about 9 minutes for 8 GB.

A mirror that holds versions which a recovered publisher has superseded replaces its table with a snapshot, and
keeps the old table.

### Relayout steps

1. The leader builds a *draft* from its newest version, on half of its cores, and signs it. No client accepts a draft.
   If many records were edited meanwhile, it merges them into a copy of the draft.
2. The other replicas and the mirrors download and verify the draft, and keep it across restarts. Scan servers load it
   beside their matrices.
3. The leader waits for all seven operators and a majority of the replicas. Five operators would not do, because two of
   them may lie.
4. It pauses edits and waits up to 2 s until the mirrors have its head. It then commits one version that applies the
   *tail*, the records edited since step 1, to the draft.
5. Each node replaces its table with the draft. Scan servers answer at the old layout's versions until those expire.

### The high-water mark

The file also holds the newest acknowledgment. The mark is *complete* once the node has caught up, and is then bound to
the file's inode number, change time and, where the file system has one, birth time. A missing, copied or overwritten
mark is incomplete, and the node counts as having lost its disk until it has caught up again. So does a mark of release
0.2.0, or one that `chown`, `chmod` or a hard link has touched; that costs only time.

### The data directory

A commit writes only the version's patches. A background thread merges them into the segments, and keeps the newest
`history_version_count` versions (default 2400, at most 256 MiB) in the log.

The directory starts at the size of the compressed records and the search index. Under edits the log adds a third of
that size, the retained versions, the request ids and redb's free pages. A snapshot needs room for one more copy of the
records, and is refused if that is not free. Allow 2.5 times the compressed table, and on a publisher the
[edit history](../docs/editing.md#durability-and-size) too.

## [protocol.md](../docs/protocol.md)

### Protocol and formats

| Term | Meaning |
|---|---|
| Manifest | The publisher's signed description of one version, with the geometry, metadata hashes and six Merkle roots of each matrix |
| Directory | The map from a key to the one row that can hold it |
| Root document | The owner's signed list of signing keys, operators and revoked certificates |

### Messages

A reply that times out, is too long or is malformed counts as a failure of that endpoint.

| Timeout | Value |
|---|---|
| No progress of a reply | 10 s, or the time to upload the round at 100 kbit/s if that is longer. The native client counts each 1 KiB that the connection receives as progress |
| Whole request | The end of the lookup's timeout, and at least the above |
| Ping acknowledgment | 6 s without a received byte. New requests then use a new connection, and open ones continue |

### Round trips

| Client | Exchanges |
|---|---|
| No state | Heads, along with one random operator's newest metadata; then the attempt |
| Statuses older than 3 s | Heads, along with a directory diff; then the attempt. After 16 attempts, a client fetches the diff after the heads |
| Statuses from the last 3 s | The attempt, after a directory diff if one is needed |
| A search, with statuses from the last 20 s | The attempt, at the version of the cached index metadata, if five operators had it and three nothing newer. A refusal restarts it with heads |
| Busy | The attempt. Diffs download in the background, and lookups use the previous version for up to 1 s meanwhile |

A client with no state needs one more exchange if the chosen version's directory differs from the one it received.

A client sends heads to five random operators, and keeps to those. It adds the other two if one of the five fails, is still
late after a resend, sheds the lookup, is a suspect or reports a stalled feed. Later rounds go to all seven. Metadata comes
from one operator at a time, and from another when that fails or is late.

### Retries

A quorum is five random operators that serve the version, preferring those that are connected and have not failed lately.
The third reply of a round is the reference for time, since two liars cannot make it earlier than every honest one. A
request is *late* a fifth of that latency after it was due and after the last bytes that it may be queued behind. A round
*stalls* after four times that latency, and at least 1 s. The client cancels nothing, so a late answer still counts.

### Order of results

A client returns a result only if its version is at or above the floor, and raises the floor first. A verified result
waits for concurrent lookups at lower versions, since returning would force them to repeat. It waits for at most twice
its own latency, or 50 ms if that is more.

### Pinned lookups

The version has expired when three operators claim not to serve it, or when a full query at it fails and some operator
has refused the version. Outstanding replies get the stall timeout, or twice the group's highest latency, doubled for each
restart. The group then finishes its round, discards
its rows and starts again with the next candidate version. None of this depends on a key. After seven restarts, a group
that is older than the lookup timeout is refused as `timed_out`.

### Endpoints

A client starts with a random configured endpoint of each operator and learns the others from head replies. After 16
attempts, and while it has lookups to run, it repeats the heads every 2 s. It leaves an endpoint that fails, drains, or
stays silent while three operators answer requests sent 300 ms later. It avoids that endpoint until it serves a request
or, after a failure, for 30 s. If no endpoint is healthy, it uses a draining one, or else the one that failed longest
ago. Wrong answers never affect the choice.

### Records and rows

The compressed form is one Zstandard frame, with the matrix's dictionary if it has one, less the frame's header. The
decoder prepends `28 B5 2F FD 00 58` (a 2 MiB window and no optional field), and requires exactly the stated length. The
publisher compresses each record once, at level 15, or 6 without a dictionary. Other nodes never recompress; they check
each record with the clients' decoder. Content hashes, preconditions and exports concern the uncompressed record.

### Placement and growth

Only the publisher places records. A row that overflows lowers its separator, which sends the records with the highest
signatures to their next probes. A row that loses a record raises its separator and takes such records back.

A row is *saturated* if the next record that it rejects would not fit. A new layout is at most 68% saturated. Above
72%, a request that adds bytes also grows the matrix, in the same version: by a few rows, or by wider rows if the
automatic width has risen. Only a relayout shrinks a matrix.

The automatic row width is about half the square root of the matrix's size (a third for the index), and at least four
records of mean size and 1.5 times the largest stored record. An explicit width applies to a new layout, and growth may
widen it.
