# Row, column and grid shards against replicas

## Problem

Replicas need no internal traffic, but each holds and passes over the whole matrix. Shards divide memory and pass time,
and every query must visit all of them. The accepting server exchanges with each other shard:

| Layout | Sends | Receives |
|---|---|---|
| S row shards | 1/S of the share | a whole answer, to XOR |
| S column shards | the whole share | 1/S of the answer |
| R x C grid | 1/R of the share | 1/C of the answer |

An answer is about 2.3 times as long as a share, so this favours columns for few shards and a grid for many.

## Method

`experiments/sharding` runs one operator as 16 servers in one process. Each has one circular scan thread, one I/O thread
and its own TLS listener, built on the product's kernel and transport. Servers beyond the shard count are replicas.
Poisson arrivals go to random servers, and every answer is compared with that of the unsharded matrix. None differed.

```sh
cd experiments/sharding
cargo run --release -- --layouts 1x1,4x1,1x4,2x2,16x1,1x16,4x4 --rates 500,3000,4500 --seconds 2
cargo run --release -- --pair-count 69952 --block-count 322 --layouts 1x1,16x1,1x16,4x4 --rates 500 --seconds 4
```

Commit e4bf084, an otherwise idle 32-vCPU Zen 3 machine, AVX2 kernel, three alternated rounds. Layouts are rows x
columns. The kernel rate is one thread at batch 128. Ranges span the rounds, and latencies are p50/p99 in ms per round.

Unlike the product, the experiment has no proofs or deltas, and sends one request for each part instead of batching, so
its I/O cost is probably higher. The I/O threads have spare vCPUs, the links are loopback, and replicas share memory.

## Reference geometry: 25,024 pairs x 114 blocks

| Layout | Kernel GB/s | Internal kB per query | I/O CPU ms per query at 4,500/s | 500/s | 3,000/s | 4,500/s |
|---|---|---|---|---|---|---|
| Replicas only | 213-229 | 0 | 0.15-0.16 | 112/211, 102/245, 87/194 | 147/476, 132/213, 127/221 | 229/976, 176/281, 173/497 |
| Rows 4x1 | 192-230 | 73 | 0.79-0.86 | 48/69, 37/74, 32/58 | 96/153, 47/87, 42/57 | 276/435, 69/339, 69/103 |
| Columns 1x4 | 225-230 | 45 | 0.78-0.81 | 63/86, 35/61, 28/60 | 107/162, 55/161, 40/111 | 323/418, 71/149, 60/112 |
| Grid 2x2 | 201-232 | 47 | 0.76-0.82 | 47/60, 39/49, 31/56 | 122/165, 87/164, 47/80 | 371/439, 103/454, 68/129 |
| Rows 16x1 | 198-219 | 339 | 2.73-2.80 | 18/33, 18/33, 18/27 | 42/55, 39/84, 47/86 | 340/512, 124/197, 255/285 |
| Columns 1x16 | 184-216 | 163 | 2.45-2.48 | 16/23, 17/28, 18/26 | 41/163, 42/91, 36/64 | 161/272, 55/131, 164/191 |
| Grid 4x4 | 197-224 | 119 | 2.34-2.38 | 15/23, 17/48, 19/26 | 40/139, 37/49, 38/50 | 150/186, 162/238, 158/191 |

Scan CPU time was 3.5 to 3.8 ms per query at 4,500/s in every layout. It does not distinguish them: a circular scan runs
whenever any query is in progress, so the figure is about the thread count divided by the rate.

## Production geometry: 69,952 pairs x 322 blocks

| Layout | Kernel GB/s | Internal kB per query | I/O CPU ms per query | 500/s |
|---|---|---|---|---|
| Replicas only | 217-232 | 0 | 0.37-0.46 | 1258/2554, 1084/1373, 1136/1685 |
| Rows 16x1 | 208-226 | 955 | 5.4-5.9 | 404/453, 116/163, 209/473 |
| Columns 1x16 | 203-224 | 453 | 5.0-5.1 | 481/513, 291/451, 264/455 |
| Grid 4x4 | 199-233 | 332 | 4.1-4.3 | 236/462, 168/292, 476/579 |

## Choice

Column shards, and as few as memory and pass time allow.

- A pass must be divided: single-threaded replicas take over a second at production size. Threads within one server
  divide it without traffic, so the product uses those first.
- Columns move 38% fewer bytes than rows with 4 shards, and 52% fewer with 16. A grid saves nothing with 4 shards and a
  further 27% with 16, so it is worth adding only for a table that needs about that many hosts per replica.
- Kernel rates overlap between the layouts, and latency varies more between rounds than between layouts with equal
  shard counts. At production geometry, rows had a lower p50 than columns in all three rounds; the cause was not found.
- In one unrepeated pilot of the product (200,000 x 1 KB, seven operators on one machine, 2,500 lookups/s), four
  single-threaded shards had a p99 of 333 ms, and one server with five threads had 84 ms. Single-threaded servers also
  lose [stripe rotation](scan-ablations.md).

## Wrong guess

I/O CPU time was expected to follow bytes. On loopback it follows the number of messages: 16 row shards move 2.1 times
the bytes of 16 column shards for 1.1 times the CPU time.

## Rules and constants of release 0.4.0

### Shards and replicas

An operator's servers find each other through heartbeats, starting from every address of `seed_addresses`. A server claims
only the versions that some replica of every shard serves. Clients and servers draw replicas by measured capacity. A slow
replica forwards its excess queries, which also balances browsers.

Before it loads or grows a matrix, a server compares the size with the memory that its host, control group and resource limits
leave. If the matrix does not fit, the server logs both sizes and stays up, unready. It still loads a relayout's draft, so a
smaller layout brings it back.
