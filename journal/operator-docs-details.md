# Details moved from the operator pages

The manual keeps what an operator needs. These are the full versions of the paragraphs and table rows that were
shortened or removed, under their original page and section.

## performance.md

### Phones

`npm run measure -- client.toml guide/0000123 "symptoms of asthma" 20` against the 2M x 4 KB text table, in a local
cluster with `--browser-tls` and about 8 titled edits/s. Chromium is behind an emulated link with TCP and TLS handshakes
and slow start, but no loss and no CPU throttling. The page's own assets are not counted. The host had 32 vCPUs and a load
average of 55 to 440. Times are the median / p95 of 20 first visits.

| | 1.6 Mbit/s, 150 ms | 12 Mbit/s, 50 ms |
|---|---|---|
| The same if submitted before the script loads, from the first packet | 2.02 / 2.60 s | 0.65 / 1.09 s |

With TLS, a cold visit (a search and then a lookup) moves 485 KB. The page's assets are about
235 KB gzipped, and the npm package about 220 KB.

### Table size

`cargo run --release -p tpir-placement --example matrix_size` gives the following on any hardware, for records with
the stored sizes of the benchmark tables:

| Table | Rows | Row width | Fill | Five shares and answers | Directory download |
|---|---|---|---|---|---|
| Text, 1M x 1 KB | 36,864 | 9,600 B | 93.3% | 62,400 B | 19,047 B |
| Text, 2M x 4 KB | 102,912 | 23,552 B | 92.5% | 152,800 B | 56,183 B |
| Random, 1M x 1 KB | 66,432 | 16,704 B | 93.8% | 107,160 B | 34,640 B |
| Random, 2M x 4 KB | 193,920 | 45,312 B | 93.6% | 290,040 B | 106,808 B |

On other text, with no tuning, records compress by these factors: hospitals as JSON 14.9, MedQuAD 3.3, Russian 4.5,
Japanese 3.7, Chinese 2.6, and six languages mixed 3.4.

The example `edit_cost -- 1000000` counts the rows that an edit rewrites, in new tables of 1M records:

| Stored value sizes | Fill | Per update, mean / p99 | Per insert | Per delete |
|---|---|---|---|---|
| 1,024 B | 93.8% | 1 / 1 | 3.3 / 20 | 2.7 / 17 |
| 0 to 2,048 B, uniform | 89.6% | 2.4 / 17 | 3.3 / 27 | 2.7 / 17 |
| Log-normal, median 940 B | 89.5% | 2.5 / 20 | 3.3 / 38 | 2.5 / 18 |
| 500 B, with 0.1% of 32 KiB | 90.8% | 1 / 1 | 2.6 / 14 | 2.0 / 17 |
| 32 B | 95.0% | 1 / 1 | 2.2 / 15 | 2.1 / 17 |

### Edits and imports

Text tables, a release build and `tpir cluster up --scan-threads 1`, with all 17 processes on one 32-vCPU host and their
data in memory, so no fsync time is included. In most runs other work overloaded the host, which inflates CPU times too.

| Task | Result | Load average |
|---|---|---|
| `tpir bench` acknowledgments at 8.3 edits/s, 250,000 x 4 KB | p50 24 ms, p99 62 ms | 290 |
| At 833 edits/s, 1M x 1 KB random | p50 227 ms, p99 388 ms | 170 |
| The same, 75,000 x 4 KB; 250,000 x 4 KB | p99 401 ms; 2,992 ms | 220; 190 |
| 200 titled `tpir put` in a row, 250,000 x 4 KB, two runs | 20.3/s; 16.6/s | 110; 150 |
| `tpir import` of 75,000 titled x 4 KB into an empty table, until searchable, three runs | 19.7, 22.1 and 16.9 s | Busy |
| The same with two operators down | 47 s | 80 |
| Such an import of 1M x 1 KB, with all operators | 122 s; the leader uses 442 s of CPU and 1.8 GiB | 180 to 240 |
| Of 250,000 x 4 KB | 142 s; the leader uses 468 s of CPU | 67 to 330 |
| Of 1M x 4 KB | 174 s | Idle |
| Into 250,000 x 4 KB: 1,000 new titles; 10,000; 20,000 changed values | 3.4 s; 9.0 s; 9.0 s | 100 |
| Import of those 250,000, unchanged; export | 9.4 s; 9.9 s | 310 |
| Deleting 67,500 of 75,000 titled records | 24 s | 109 |
| `tpir table create`, 2M x 4 KB | 110 s; 1,852 s of CPU, 1.26 GiB | Idle |
| `tpir cluster up --import`, 1M titled x 1 KB, `--replicas 4`; restart of its 38 processes | 46 s; 2.7 s | Idle |

With 100,000 untitled records of 1 KB, all changed by one import, the history held 102 MB of previous values in 58 MB.
`tpir revert` of that import took 30 to 42 s, in a development build at a load average of 65 to 490.

### Relayout

`tpir table relayout` on a text table of 1M x 1 KB. All 17 processes ran on one 32-vCPU host with a load average of 60
to 110 from other work, with their data in memory, in a development build (`opt-level = 2`). Each figure is one run.

| Case | Duration | Edits paused |
|---|---|---|
| 200 lookups/s and 8.3 edits/s; no refusal | 50 s: 36 s to build, 10 s to download, 4 s to load | 0.3 s |
| A tail of 9,500 new values | | 2.0 s |
| A tail of 1,000 new titles and values | | 4.1 s |

### Migration

The steps are those of the [runbook](../docs/runbook.md#migrate-from-release-010). In a real deployment, add the difference
between the operators' restart times to both interruptions.

On one 32-vCPU host with a load average of 63 to 133 from other work, for 250,000 text records of 4 KB and a development
build, in three runs of `scripts/migration-benchmark OLD_TPIR NEW_TPIR TABLE_FILE DIRECTORY`:

| Step 2 | Step 3, all at once | Step 4 | Edits stopped | Lookups stopped |
|---|---|---|---|---|
| 20, 59 and 92 s | 7, 12 and 10 s | 1.3 s in each | 30, 75 and 107 s | 1.7, 1.4 and 2.6 s |

### Client

CPU time of the client's I/O thread per lookup, with TLS and system calls, at the geometry of 1M incompressible records
of 1 KB. Figures are the median and range of three runs of the `dev` profile (`opt-level = 2`) on an overloaded AMD EPYC
(Zen 5) host, against loopback operators that do not scan. Bytes are TCP payload for all operators. The table is empty,
so the cold download omits the directory, which takes up to 65 KB.

| Client | One lookup at a time | 16 concurrent | Up | Down |
|---|---|---|---|---|
| Warm | 0.54 ms (0.50 to 0.59) | 0.24 ms (0.21 to 0.29) | 21.0 KB | 86.8 KB |
| Warm, two liars that no operator reports | 1.4 ms (1.35 to 1.42) | 1.05 ms (0.99 to 1.10) | 48.9 KB | 433 KB |
| Cold: no connections or state | 2.6 ms (2.5 to 3.4) | 2.7 ms (2.2 to 2.8) | 30.0 KB | 101 KB |

The `arithmetic_cost` example times the steps without the network. These figures are from one run on the same host.

| Table | Locate the row | Generate masks | Combine and verify | Full query: decode and verify one quorum |
|---|---|---|---|---|
| 1M x 1 KB | 62 µs | 14 µs | 11 µs | 109 µs |
| 2M x 4 KB | 184 µs | 44 µs | 20 µs | 246 µs |

`tpir status` on the 2M x 4 KB text table took 0.26 s, and 1.6 s with three liars, in the cluster of [Phones](../docs/performance.md#phones).

### Kernel

- Each thread scans its own copy of the reference matrix (1M records of 1 KB: 11,072 groups by 261 blocks, 555 MB) from
  DRAM. The time includes transposition, the three proof tiers and a delta of 128 groups.
- GB/s is matrix bytes times queries, per second of one thread's CPU time. Proof and delta bytes are not counted.
- The answers of each batch are checked against a plain implementation before it is timed.
- The *issue limit* is the rate of a loop of nothing but GFNI instructions, at 512 bytes each for masks and 256 for
  shares, timed just before each batch size on the same threads.
- ISA-L 2.32 computes a GF(256) product over the same table, uncombined and unpadded (999 MB), without proofs or deltas.
  Its figure is the best of 100 combinations of batch size and tile shape, with prefetching. Ratios compare answers per
  second, so a factor of 1.8 in them comes from storing half of each group.

Figures are the median and range of three runs on a shared AMD EPYC (Zen 3) virtual machine, with 32 threads and the
`avx2` kernel.

| Batch | Masks, GB/s each | Against ISA-L | Shares, GB/s each | Against ISA-L |
|---|---|---|---|---|
| 64 | 192 (187-194) | 9.5x | 115 (110-118) | 5.7x |
| 128 | 286 (278-291) | 14.3x | 154 (131-156) | 7.7x |
| 256 | 325 (303-340) | 15.9x | 161 (155-165) | 7.9x |
| 512 | 391 (380-407) | 19.3x (18.7-20.3) | 183 (171-207) | 9.0x |
| ISA-L | 36 (36-37) | | | |

On 32 Zen 4 vCPUs with `avx512-gfni`, masks in batches of 512 reach 729 GB/s on each thread. That is 68% of the issue
limit, and 20.9 times ISA-L.

## deployment.md

### Deployment

A deployment has one owner and seven operators. Each generates its own keys, and only public files pass between them.
To try tpir on one machine, use [a local cluster](../docs/deployment.md#local-cluster) instead.

[`tpir plan`](../docs/capacity.md) suggests shards, replicas and cores for a table and a lookup rate. Operators choose them
independently.

Five publisher replicas keep accepting edits while one is dead and another restarts. With three, a restart while one
is dead stops edits until the dead one returns or is replaced.

Privacy depends on the operators' independence. No CDN, proxy or administrator may have access to the decrypted
traffic of more than one operator, and only the owner serves the reader's web page.

### Install

Every host needs only the `tpir` binary. It selects its scan kernel at run time, so one build suits any x86-64 CPU.

### 1. Each operator generates its keys

Send `operator-1/descriptor.toml` to the owner over an authenticated channel. List two or more stable endpoints. Scan
servers find each other through them, and clients learn the rest from replies.

### 2. The owner assembles the deployment

Send `owner/deployment.toml` to every operator, and publish `owner/client.toml` to readers. Move
`owner/root.key` offline: no node needs it. It signs the [root documents](../docs/protocol.md#root-chain) that replace keys
and operators.

### 3. Everyone creates node directories

A node directory holds one node's `config.toml`, certificate and copy of the deployment file. Create it on the machine
that holds the keys, then copy it to the node's host. The CA key never has to be on a server.

Certificates are not tied to addresses. [Configuration](../docs/configuration.md) lists every setting.

### 4. Initialise the data directories

A node never creates its data directory, because a missing one usually means that a disk is not mounted.
A new volume may hold `lost+found`.

`table create` trains a dictionary on a sample, compresses and indexes the records on all cores, and then writes the rows.
Until it ends, the data directory needs twice the table's compressed size. Values are not held in memory.

The replica publishes a new table once five mirrors and a majority of the replicas have replied that they hold no other.
If any node shows another table, the replica exits with an error and nothing changes. A data directory that was copied
before its first start may be a backup, so its leader waits for all seven mirrors.

### 5. Start the nodes

Start them in any order. Each waits for the others and copies the table.

Then set up [monitoring](../docs/monitoring.md). The [runbook](../docs/runbook.md) covers later changes.

### Browsers

A browser does not trust an operator's own CA. Give each scan server that browsers reach a certificate from a public
CA, and pass its URL to `tpir operator init` as `--browser-url https://scan-a.north.example:7702`. Whoever holds a host's
certificate can read its shares, so `tpir owner` and the browser client refuse two operators on one host other than
loopback. They cannot detect a shared parent domain or proxy: each operator must control its own.

One port serves browsers, native clients and other nodes; the TLS server name selects the certificate. The same setting
on a publisher lets a CMS call the edit API without the owner's CA.

### Files

| File | Secret | If it is lost | If it leaks |
|---|---|---|---|
| `signing.key` (owner, publishers) | yes | [Rotate it](../docs/runbook.md#rotate-the-signing-key). | Records can be forged until you rotate it. |
| Owner's `ca.key` | yes | Publisher certificates cannot be renewed. Keep a backup. | The holder can pose as a publisher and issue editor credentials. No root document replaces this CA: create a new deployment. |
| A data directory | no | [Replace the disk](../docs/runbook.md#replace-a-disk). | It holds the table and nothing about lookups. |
| The [high-water mark](../docs/replication.md#the-high-water-mark) | no | The node writes a new one, and catches up like an empty disk. | |
| The mark's path with `.root` appended | no | The node learns the newest root document again from the others, and waits for it if its table needs it. | |
| `descriptor.toml`, `deployment.toml`, `client.toml` | no | Every node has the deployment file, which contains the other two. The owner must sign only from its newest one. | |

### Capacity

Each operator is sized for the whole peak rate. Run `tpir plan` on an idle machine of the type that will scan:

It prints the geometry and, for one operator, shards, replicas, cores, memory and bandwidth; `--json` gives the same as
JSON. It estimates the compression from the sample; `--record-bytes N` assumes incompressible records instead.
`--search-rate N` adds searches, each as four queries of an index of 85 bytes a title.

| Quantity | Rule |
|---|---|
| Faults | Two operators lie unreported, so every lookup is a full query. `--no-liars` sizes for two that are down or avoided. |
| Scan rate | Measured on all cores at once, at the batch that a replica completes in a 60 ms pass |
| CPU time per query | Matrix bytes / scan rate, doubled for a full query, + 50 µs + transferred bytes / `--network-per-core` |
| New readers | All, or the fraction `--cold-share`. Each adds 600 µs for its connection, and the metadata. |
| Shards | The fewest for which a shard fits in memory and is read in under 96 ms |
| Replicas | The fewest that cover the peak rate with their cores 75% busy. Add one to tolerate the loss of a host |
| Memory | 2.3 times the shard + 64 MB, which covers a relayout. A bulk release adds [more](../docs/architecture.md#versions-and-leases) |

The network cost is an input, not a measurement. The default, 1,000 MB/s per core, is an assumption for a hardware
network interface; use about 60 for a user-space tunnel. The plan ignores differences between hosts;
[performance.md](../docs/performance.md#separate-hosts) compares it with measurements.
Confirm a plan with [`tpir bench`](../docs/testing.md#benchmarking) on one replica of each operator.

Scan cores grow with the compressed table's size times the rate, and the time to rebuild an operator with the size. A
lookup's bytes grow with its square root, so a phone's link limits the size before the servers do. All scan servers of an
operator exchange heartbeats, and a head reply lists only 64 of them. Splitting the data into separately queried tables
avoids these limits, but reveals which table a reader uses.

### GPU

To require one, set `device = "cuda:0"` under `[scan]`, or pass `--device` to `tpir node create scan`. `tpir plan --device cuda:0` measures
the card and sizes for one in each host. It needs NVIDIA compute capability 8.0 or later, a driver for CUDA 12, and free
memory for the shard plus 512 MiB; twice the shard during a relayout. A named GPU that is missing, too small or fails its
self-test stops the server at start. The log, `tpir_scan_device` and `tpir status` name the device in use.

### Local cluster

`tpir cluster` runs three publisher replicas and seven operators on one machine, each node as its own process. It is
for trials, tests and benchmarks. It gives no privacy, because one user runs all seven operators.

| Option of `cluster up` | Default | Meaning |
|---|---|---|
| `--shards S`, `--replicas R` | 1, 1 | Each operator runs S x R scan servers. |
| `--scan-threads N` | cores / (7 x S) rounded down, or cores per scan server rounded up if that is more | Threads of each scan server. Under load, [pacing](../docs/architecture.md#scan-pacing) uses fewer. |

On an existing cluster, `cluster up` ignores the table and layout options and starts whatever is not running. A node
whose data directory was deleted gets an empty one and copies the table from the others. A cluster of release 0.1.0 is
stopped and [migrated](../docs/runbook.md#migrate-from-release-010) first, from the newest version on any of its disks.

| Path | Content |
|---|---|
| `client.toml`, `editor.toml`, `deployment.toml` | Configuration for readers, an editor and additional nodes |
| `keys/owner/`, `keys/operator-N/` | The key directories of a real deployment |
| `publisher-I/`, `mirror-N/`, `scan-N-rR-sS/` | Node directories, each with `config.toml`, its own `deployment.toml`, `node.log`, `pid` and any `data/` |

Edits to a node directory take effect when that node restarts. To put a proxy on a link, change the peer's address in
the calling node's `deployment.toml`.

`cluster status --json` prints `{"processes": [...]}`. Each entry has `name`, `role`, `operator`, `pid`, `address`,
`metrics_address`, `data_dir`, `config` and `log`. `pid` is null for a stopped process.

## configuration.md

### Configuration

`tpir node create` writes a working `config.toml`. This page lists the settings, and `deploy/samples/` has an example
for each role. A relative path is relative to the file that holds it. An unknown setting is an error. A change takes
effect when the node restarts, except that SIGHUP reloads certificates.

### Every role: `[node]`

| Setting | Default | Meaning |
|---|---|---|
| `listen` | required | `IP:PORT` of the TLS listener. It may differ from the advertised address. |
| `identity.certificate_file`, `identity.key_file` | required | Issued by the organisation's CA, which determines the node's operator id. |
| `drain_seconds` | 0; new scan servers get 3 | How long the node keeps serving after SIGTERM while clients move away. |

| Setting | Default | Meaning |
|---|---|---|
| `max_requests_per_connection` | 1024 | Concurrent HTTP/2 streams. A client queues the excess. |
| `max_buffer_mib` | 1024 | Bounds all open requests, unfinished uploads and unread replies. Above 40% of it, or with 75% of the connections busy, the slowest clients are evicted. Above half, only connections that hold less than 256 KiB are served. |
| `write_timeout_seconds` | 30; 120 on a publisher | A connection is closed after one to two such periods in which its client reads less than 4 KiB of a waiting reply. |
| `idle_timeout_seconds` | 60 | A connection is closed after one to two such periods without an open request. |

Browsers do not close their connections, so the server evicts idle ones:

| Open connections | A new connection |
|---|---|
| Below 7/8 of `max_connections` | Evicts none. |
| From 7/8 | Evicts the one that has been idle longest, with HTTP/2's graceful shutdown. A connection whose last request was not a query is exempt for `read_timeout_seconds`, because its lookup may be unfinished. |
| At the limit | Closes an idle one at once, an exempt one last. If all are in a handshake or have an open request, it is rejected before the key exchange. |

An evicted client reconnects for its next request. Other nodes are never evicted and can connect to a full server.

Outside `max_buffer_mib`, an idle connection holds about 50 KB, and one whose client stops reading up to 128 KiB more.

There is no limit per client address, because nodes do not keep addresses and many phones share one. Use a firewall
that does not terminate TLS against a client that holds many connections.

### Scan server: `[scan]`

| Setting | Default | Meaning |
|---|---|---|
| `public_address` | not advertised | The address that replies advertise to clients. |
| `core_share` | none | The server's share of a host with other busy servers, in cores, from 0.01 to 4096. It limits the [threads](../docs/architecture.md#scan-pacing) that run under load. |
| `max_backlog_ms` | 400 | The delay in all of a server's queues above which it refuses queries. It [sheds new work](../docs/architecture.md#overload) from 60% of it. Under load, a pass takes at least a tenth of it. |

A scan server also runs one network thread for each scan thread, up to half the cores, or for each whole core of `core_share`. A mirror runs
four network threads and a publisher one for each core; for these two roles, the environment variable
`TOKIO_WORKER_THREADS` sets the count.

A scan server keeps freed heap memory for reuse, so its resident size stays at its peak after a load spike. Set
`MIMALLOC_PURGE_DELAY=1000` to return that memory after a second, at about 5% more CPU time in the network threads.
Mirrors and publishers keep freed memory for 10 s.

### Mirror

| Setting | Default | Meaning |
|---|---|---|
| `data_directory` | required | Created by `tpir node init`. |
| `history_version_count` | 2400 | A node at most this many versions, and [R bytes](../docs/configuration.md#disk-space), behind catches up without copying the table. |

### Publisher

| Setting | Default | Meaning |
|---|---|---|
| `data_directory` | required | Created by `tpir table create` or `tpir node init`. |
| `edits.max_versions_per_second` | 5 | Edits are grouped into at most this many versions a second. |
| `edits.sequential_edits_per_second` | 20 | Versions exceed that cap while they carry fewer small requests a second than this. It is the rate of a client that waits for each edit before the next. |
| `edits.automatic_relayout` | true | The leader starts a [relayout](../docs/editing.md#automatic-relayouts) when that would shrink the table. |
| `history.max_bytes` | 100000000000 | So does the oldest history beyond this size, for which the data directory needs room. An edit of text takes about 0.6 times its previous value, so 90 days of 30,000 edits an hour of 4 KB need about 150 GB (extrapolated). |

### Readers and editors

`client.toml` holds the table id, the first root key (`publisher_key`), the [root chain](../docs/protocol.md#root-chain) and the
seven descriptors. Its one local setting is `floor_file`, where the client records the newest version that it has
returned. That file's directory must be writable.

## monitoring.md

### From outside

`tpir status` needs only the public client configuration. It asks every configured and advertised endpoint for its
signed head, and then looks up and searches for random text until each has been in a quorum. `LAG` is the number of
versions behind the newest one seen, and `ROOT` the lowest serial of the endpoints' root documents. With
`--editor-config`, it also checks the publisher.

| Exit code | `edits.state` in JSON | Meaning |
|---|---|---|
| 0 | `available` | Lookups work. Edits work if they were checked, and `spare_replica_count` replicas may stop or restart. |
| 5 | `no_margin` | Edits work, but only a bare majority of the replicas is ready and connected. A group of one or two is always in this state. |

Wait for exit code 0 before each restart of a publisher replica.

### Faults

Each fault is printed with its endpoint and evidence, and is in JSON under `operators[].endpoints` or `.browser_urls`. Faults do not
change the exit code while lookups work.

| Fault | Meaning |
|---|---|
| `lying` | An answer or metadata contradicts the signed table, or the endpoint gave two answers to one query. A server listed under another operator's id also lies. |

A browser URL is `down` unless it presents a certificate from one of the system's CAs (on loopback, also the operator's),
and serves a signed head over TLS 1.3 and HTTP/2. `--browser-ca` replaces those CAs.

The lookups come from the real client, on new connections. If one needs the full query, an audit sends each share to
every operator and narrows any disagreement to six rows, which the manifest authenticates. It names up to five liars,
also if they collude or behave well during the audit, and never names an honest endpoint as lying. A liar that refuses
the audit is `failing`.

- Operators see the probe's network address, and could answer only it honestly. Run it from an address that readers
  also use, or that changes.
- After an operator is replaced, give it the new `client.toml`.
- It sends no query while fewer than five operators serve.
- One round samples a few answers of each endpoint, so an occasional lie takes many rounds to find.

### Continuous probing

It repeats the operator checks at random intervals, prints each round as one line of JSON, and serves the latest on
`/metrics`. Keep `--interval` at twice the scrape interval or more, so that every round is scraped.

| Metric | Labels | Meaning |
|---|---|---|
| `tpir_probe_config_outdated` | | 1 if the owner has changed operators since `client.toml`. The probe checks the current ones |

### Health and readiness

| Role | Ready when |
|---|---|
| Mirror | It has caught up with the publisher's leader or enough other mirrors to report a head. |
| Publisher | It has the table and the edit history, may be elected, and its disk responds: a probe fsync within 4 s, and any write of the log or table within 15 s. |

### Metrics

`/metrics` labels every series with `role`, and with `operator` on mirrors and scan servers. No metric depends on a key,
a share or a client address. These are the main ones; the endpoint's help texts describe the rest.

| Metric | Meaning |
|---|---|
| `tpir_ready`, `tpir_build_info` | Readiness and the running release |
| `tpir_connections_open`, `tpir_connections_accepted_total` | Incoming connections |
| `tpir_connections_evicted_total`, `tpir_slow_clients_evicted_total`, `tpir_write_timeouts_total` | Connections closed to admit new ones, to free buffers or slots, and for an unread reply |
| `tpir_admitted_ratio` | The fraction of the offered work that the node admits. Shed lookups send no query. |
| `tpir_scan_queries_total` | Client queries by `outcome` |
| `tpir_scan_device` | 1 for the `device` that scans |
| `tpir_scan_query_duration_seconds_bucket` | Time to answer a query |
| `tpir_publisher_version`, `tpir_mirror_version`, `tpir_scan_version` | The newest version at each stage |
| `tpir_root_serial` | The node's newest root document |
| `tpir_mirror_damaged_tables`, `tpir_publisher_table_damage_total` | Times that the stored table was found damaged. Check the disk. |
| `tpir_mirror_superseded_tables` | The number of `superseded-N/` directories |
| `tpir_mirror_installed_snapshots_total` | Whole tables downloaded |
| `tpir_publisher_is_leader` | 1 while the replica leads a majority and can commit edits. The sum over replicas should be 1. |
| `tpir_publisher_replicas`, `tpir_publisher_term` | The size of the group; a number that rises with every election |
| `tpir_publisher_disk_stalled` | 1 while a write, or the fsync of `disk-probe` in the data directory once a second, is overdue |
| `tpir_publisher_open_edit_requests` | Edits that are queued or await receipts |
| `tpir_publisher_ack_seconds_bucket` | Time to acknowledge an edit |
| `tpir_publisher_versions_total`, `tpir_publisher_changed_bytes_total` | The [paced](../docs/replication.md#pacing) quantities |
| `tpir_publisher_disk_available_bytes` | Alert well above the [reserve](../docs/configuration.md#disk-space), below which imports are refused |
| `tpir_publisher_history_bytes`, `tpir_publisher_history_missing_requests` | The size of the [edit history](../docs/editing.md#durability-and-size), and of its gaps |
| `tpir_publisher_relayouts_total` | Relayouts that the replica completed as leader |

### Alerts

`deploy/prometheus/` has a scrape configuration and these rules. Each organisation monitors its own nodes, and the owner
also scrapes `tpir probe`. The owner gives the publisher targets the label `service: publisher`. Without it,
`TpirPublisherHasNoLeader` covers only replicas that were scraped in the last day.

| Alert | Action |
|---|---|
| `TpirOperatorNotServing` | Check the mirror, then that every shard has a server. Lookups stop when three operators are in this state. |
| `TpirScanCheckFailed` | The server withheld its answers and reloaded its matrix. Replace the host if it happens again. |
| `TpirTableDamaged` | The node copies the table again. [Replace the disk](../docs/runbook.md#replace-a-disk) if it happens again. |
| `TpirPublisherHasNoLeader` | Edits have stopped; lookups continue. [Recover the publisher](../docs/runbook.md#recover-the-publisher). |
| `TpirPublisherDiskStalled` | The replica gives up leadership while its disk hangs. [Replace the disk](../docs/runbook.md#replace-a-disk) if it happens again. |
| `TpirEndpointLying` | Keep the probe's output, and have the operator take the endpoint out of service. Lookups stop when three operators lie. |
| `TpirClientConfigOutdated` | Give readers and the probe the newest `client.toml`. Until then, readers lack the added operators. |
| `TpirRootDocumentOutdated` | The node's `tpir_root_serial` is below another's, so it may accept retired or revoked keys. Have the owner run `tpir owner publish`, or install the newest `deployment.toml`. |

### Logs

Nodes write one JSON object a line to standard error. There is no access log, and no log level shows a client's address:
the server discards it when it accepts the connection.

## runbook.md

### Runbook

The commands assume the layout in [Deployment](../docs/deployment.md). `runbook.rs`, `keys.rs` and `migration/` in
`crates/cli/tests/cluster` test the procedures on local clusters, with signals in place of `systemctl`. The last uses data
that release 0.1.0 wrote.

### Upgrade or restart

An upgrade from release 0.1.0 is a [migration](../docs/runbook.md#migrate-from-release-010). Otherwise, install the new binary, then restart
one node at a time and wait until it is ready:

| Role | Before stopping one | Effect |
|---|---|---|
| Publisher | `tpir status --editor-config` exits with 0, because a starting replica [waits for the others](../docs/replication.md#failures). | A leader transfers leadership, and editors retry. |

Operators should not plan maintenance at the same time, since lookups need five of the seven. Messages and stored data
carry format versions, and a node rejects one that it does not know.

### Migrate from release 0.1.0

Release 0.1.0 cannot talk to later ones. One publisher replica converts the table, and the other nodes copy it. Edits stop
from step 1 until step 4, and lookups only during step 5. Each mirror and replica needs free space for one more copy of the
table, and the converting replica for two. Install the current systemd units with the binary.

   It checks the new table against the mirror's own, and downloads it. A mirror that skips this downloads in step 4.
4. **All seven operators,** at an agreed time: install the binary and restart the mirror. The old scan servers answer for
   30 s more.
5. **All operators,** as soon as their mirrors are ready: restart the scan servers. **Owner:** publish the new page and
   clients. Old clients are refused from now on.

Nothing of the new table is served until all seven mirrors have accepted it, so a source that lacks an acknowledged edit
cannot lose it. Any step can be repeated after a crash or a power loss.

| Problem | Action |
|---|---|
| A mirror reports that it holds a version "with other edits" | The source was behind. Stop one replica, repeat step 2 with `--from` and a copy of that mirror's data directory, and repeat step 3. Nodes that had copied the first table keep it as superseded; delete it. |

Each node moves its old files into `format-1/` in its data directory. Once the new table is in use, it deletes them if
the table provably contains them. Otherwise it renames the directory to `superseded-format-1/`, which counts as a
[superseded table](../docs/replication.md#the-data-directory): its log was damaged, it had edits that were never acknowledged or
that an override gave up, or it was older than the source's log or its last 1,000 versions.

[performance.md](../docs/performance.md#migration) has the measured durations.

### Add or drain a scan replica

No other configuration changes. The operator's scan servers forward excess work to the new replica and advertise it to
long-running clients. A new client's first lookups go to an endpoint in the descriptor, so add the replica to that
endpoint's DNS name, or have the owner [publish a new descriptor](../docs/runbook.md#change-an-operators-addresses). Keep at least one
listed endpoint running.

### Recover the publisher

Lookups continue while the publisher is down. If any or all of its disks are lost, replace each as above and start all
replicas. If all are lost, they wait for all seven mirrors, from which they recover every acknowledged edit and the
editors' credentials, but not the [edit history](../docs/editing.md#durability-and-size).
The version number then jumps to a new epoch. If the node directories are lost too, create them
again from the owner's key directory. Do not run `tpir table create`; the replica would refuse to start.

### Backup and restore

| Event | Action |
|---|---|
| A bad import | [`tpir revert`](../docs/editing.md#revert-an-import) |
| One bad edit | Find its version with `tpir history KEY`, then `tpir put KEY --as-before VERSION` |
| Several bad imports | Revert each, or restore an export |
| Some or all publisher disks are lost | [Replace them](../docs/runbook.md#replace-a-disk). The table comes back from the other nodes; restore no export. |
| Every publisher and mirror disk is lost | Create a new deployment from the export. Edits after the export are lost. |

Then repeat it without `--dry-run`. Each record that was edited outside an import since that version ends with the fields that those edits changed: `keep` means that it already does, and `repeat` that an import had interfered. The command refuses to
run if the history has a gap since then. `--overwrite-corrections` instead restores exactly the export, and `tpir revert`
undoes either. If no line of the export has keywords, or none a rank, records keep theirs, and the summary counts them.

### Suspend an operator

Readers avoid reported liars by themselves. To steer them away from one or two operators for up to seven days:

### Replace an operator

A reader with the old `client.toml` [switches by itself](../docs/protocol.md#root-documents), but for one operator only. After a
second replacement it has one operator fewer, and reports that the file is outdated. Let applications update before you replace another. A page reaches only the URLs that it was exported with.
The new operator must be independent of the other six.

### Rotate the signing key

`retire-signing-keys` asks the operators for the new key's newest manifest. On an offline host, add `--manifest` with
the output of `tpir owner find-manifest --keys owner`. Running it again moves the retirement to another manifest.
Distribute the new `client.toml` and export the page again, so that new readers never trust the old key.

### If versions were forged

1. Stop the publishers. For each, run `tpir owner find-manifest --keys owner --data-directory DIR`, and take the highest.
2. Run `rotate-signing-key`, then `retire-signing-keys --manifest VERSION:HASH`.
3. Run `tpir owner publish --keys owner --force`. A node with a later version of the old key exits. When it restarts, it
   sets that table aside and copies the genuine one.
4. Install `deployment.toml` and `signing.key` on the publishers, and start them.
5. If a publisher has logged `adopted a newer version from a mirror` since the theft, it may have signed on a
   forgery. Check `tpir editor list`, and [restore](../docs/runbook.md#backup-and-restore) a good export.

A reader that returned a forged version is refused with `no_common_version` while its floor is above the table's version.
It deletes its `floor_file`, or in a browser the site's data, and takes the new configuration.

### Revoke a certificate

Nodes, native clients and Node.js then close their connections with that key and refuse new ones. Browsers use public
certificates, which their own CA must revoke. For a publisher, also copy `revoked_node_keys` from `owner/editor.toml`
into each editor's file, check `tpir editor list`, and rotate the signing key if it was on the same host.

### Renew a certificate

Node certificates last two years by default. Renew in the node directory, copy `node.crt` and `node.key` to the host
and reload. Open connections stay open, and a node keeps its old certificate if the new one is invalid.

## threat-model.md

### Parties

| Party | Trusted for | Not trusted for |
|---|---|---|
| Reader's device and client code | Everything: it holds the key | |
| Table owner (publisher, editors) | The records' content; the root key and the client configuration; the browser client's code | Privacy of lookups: it is not on their path |
| Each of seven operators | Nothing individually. The promises bound how many may misbehave | |
| Network | Nothing. It may delay, drop and observe | |

A faulty operator may do anything: pool what it receives, stay silent, replay old data, or send arbitrary bytes. An
operator whose TLS key or traffic is exposed counts as one of the colluders. **No proxy, CDN or hosting provider may
terminate TLS for more than one operator**, since any four shares reveal the row.

### Promises

Each promise has a fault limit and a check. The names in backticks are counts in the report of
[`tpir check`](../docs/testing.md#benchmarking), and scenarios of the [fault harness](../docs/testing.md#fault-harness).

### P1: privacy

- **Limit:** three operators, who may also lie. Any four shares reveal the row.
- **Check:** the [tests](#tests) below. The fault harness checks that no share repeats except as an identical resend, and
  that a memory error changes no answer (`matrix-bit-flip`).

### P2: correctness

- **Check:** `wrong` counts answers that differ from the last edit acknowledged at or below their version, or else from
  the initial contents. Scenarios: `two-liars`, `many-liars`, `relayout`, `poisoned-versions`,
  `poisoned-snapshot`, `superseded-versions`.

### P3: durability and freshness

- **Check:** every generated edit names the previous content as its precondition, and every edited key is read back at
  the end; `lost` counts the failures of either. `applied_twice` counts repeated requests that do not return their
  original version. Scenarios: `leader-loss`, `all-killed`, `all-killed-disks-lost`, `publisher-disks-lost`,
  `disk-faults`, `old-disks`, `forced-recovery`, `second-table`, `relayout-all-killed`, `rotation-all-killed`,
  `import`, `unacknowledged-import`, `revert`, `upgrade-all-killed`.
  Simulated power loss has no torn writes and loses no directory operation.

- **Check:** `stale` counts answers below any version acknowledged more than 60 s earlier, whichever key it changed.
  Only a history longer than 60 s can fail it.
  Scenarios: `stale-quorum`, `restored-quorum`, `expired-leases`, `long-pause`.

### P4: monotonic versions

- **Check:** `backward` counts answers below an earlier answer of the same client, in order of return. In the harness,
  one client restarts before every lookup. Scenarios: `lag`, `liars-and-lag`.

### P5: availability

- **Check:** `refused_while_available` counts refusals at any time other than an episode that exceeds the limit and
  the recovery from it. The harness also fails an answer that takes over 5 s from its scheduled start, apart from
  the time in which its client's floor exceeds the fifth operator's version.
  Scenarios: `combined`, `operator-faults`, `two-liars`, `publishers-down`, `replica-loss`, `isolated-mirrors`,
  `recovery-liveness`, `withheld-version`, `relayout-kills`, `relayout-lag`, `relayout-liars`, `rotation`,
  `rotation-combined`, `false-advice`, `upgrade`, `operator-replacement`, `overload`, `all-paused`.
  `tpir-harness overload` checks the behaviour above capacity.

Two liars can cost time. They can force extra attempts, and the full query until readers' reports
[name them](../docs/protocol.md#advice). They can steer a client to the oldest version that honest operators
still serve, about 30 s behind. They can also help a lookup succeed at a version that two honest operators lack; that
client's next lookup may then wait until those two catch up. If they do so repeatedly while an honest operator lags by
many seconds, a lookup of a client with concurrent lookups can time out.

### Active attacks on privacy

An operator can corrupt its answer and watch whether the client retries. These rules make the client's reaction a
function of what the colluders already know.

| Attack | Defence |
|---|---|
| Choose errors that cancel for one row only | A quorum query decodes by XOR for every row. A full query decodes both halves through one linear functional, and verifies all three rows |
| Corrupt one row, a column range or a proof node | Verification covers every decoded bit, so it fails exactly when the combined error is non-zero |
| Watch for cancelled requests, hedged queries or exclusion | Requests run to completion. Quorums, resends, fallbacks and reports depend only on reply kinds, advice, time and whether the combined error is zero |
| Tell present from absent keys, or small from large values | Queries and answers have the same size for every key. There is no record cache |
| Force a retry to obtain a second share | Each attempt has new randomness. A resend repeats an operator's own mask |
| Compute an honest operator's share from a guessed row, and ask whether it has seen that share | Servers cache no share or answer |
| Advertise another operator's address | Native clients authenticate each endpoint against its operator's CA. Browsers ignore advertised endpoints |
| Learn the key from directory requests | The client fetches whole directories or whole diffs |
| Time the client | Locating, sharing, decoding and verifying have no branch or address that depends on the row. Parsing, decompressing and ranking run on another thread, [under a hard deadline](../docs/client.md#timing) |
| With the publisher, plant a row that fails only for its readers | Mirrors validate every row. A client never retries because of a row's content |
| Exploit a memory error at an honest operator, which makes failure depend on a fourth share | Scan servers check each pass with [known answers](../docs/architecture.md#known-answer-check), and withhold answers on a mismatch |

### Stolen keys

A client rejects a retired or revoked key from the first head reply that carries the new root document, and
[stores](../docs/client.md#version-floor) that document. Nodes pass it to each other every 2 s.

| Client | Can be deceived, after the honest operators hold the document |
|---|---|
| Its configuration or store has the document | Never |
| New, or idle for 3 s (20 s before a search) | Never, unless all five operators that it asks withhold the document |
| In use | For at most its first 16 lookups, or 2 s after those, with the same exception |
| It reaches only operators that withhold the document | Without limit: documents do not expire |

Retirement does not undo a forgery on which a leader signed while the stolen key was valid, and a reader keeps the floor
that forgeries raised. The runbook has [the way back](../docs/runbook.md#if-versions-were-forged).

A former root key can still sign a rival chain for a client whose configuration predates the change and that has not
yet heard of it. One lying operator can deliver that chain. The client then rejects the owner's keys, reports
`outdated_config`, and recovers only with a new configuration. In a deployment from release 0.1.0, the old signing key
is such a root key, and was on every publisher. Distribute a new `client.toml` after moving its root offline.

### What is not hidden

- **How long a reader takes.** The page connects when it loads, so operators see the time until the first search, as
  they do between searches. It includes the time to type the term. Focus and keystrokes cause no request.

### Denial of service

Nodes bound the connections and memory that anonymous clients and each other operator can occupy
([configuration.md](../docs/configuration.md)). Readers are anonymous and choose their own priorities, so a client with enough
bandwidth or connections can still push operators over capacity and cause refusals. False reports can make readers
avoid two honest operators, so plan capacity for two operators down.

### Tests

| Claim | Test |
|---|---|
| All 35 coalitions see uniform shares, for every row and all randomness | [`crates/core/pir/tests/privacy.rs`](../crates/core/pir/tests/privacy.rs), exhaustive for 128 groups; for masks, in all 21 quorums |
| Errors cancel for both halves or neither | The same file, for all 21 quorums and 8⁵ error patterns |
| Sizes, order, counts, times and share distributions are equal between keys, also under selective corruption | [`privacy.rs`](../crates/client/client/tests/simulation/privacy.rs) in the client simulation |
| Requests are not cancelled; the client's logs do not depend on the key | [`native.rs`](../crates/client/client/tests/simulation/native.rs) |
| No share reaches another operator, a trace log or a metric | [`crates/cli/tests/cluster/privacy.rs`](../crates/cli/tests/cluster/privacy.rs) |
| P2 with up to seven liars, P5 with two | [`liars.rs`](../crates/client/client/tests/simulation/liars.rs) |
| P4 across concurrent lookups and clients that share a floor file | [`ordering.rs`](../crates/client/client/tests/simulation/ordering.rs), `native.rs` |
| No return to a retired key; at most one operator replaced, across restarts; liars delay nothing meanwhile | [`root.rs`](../crates/client/client/tests/simulation/root.rs), and [`keys.rs`](../crates/cli/tests/cluster/keys.rs) on a cluster |
| Decoders reject bad input without a panic | [`crates/testing/fuzzing`](../crates/testing/fuzzing/src/lib.rs): seeded mutations in `cargo test`, and libFuzzer with `scripts/fuzz` |
