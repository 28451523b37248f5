# Scanning on a GPU

## Problem

The scan was the largest cost of an operator and most of a lookup's latency. A prototype passed over the production text
table in 0.32 ms on an H200 and answered 543,000 masks a second, but without proofs, versions, edits or known answers.
Any of those left on the CPU could cost more than the pass.

## Design

| Question | Chosen | Rejected, by calculation and not by building it |
|---|---|---|
| Interface | Bands of 256 groups; XOR pieces; multiply a batch by a list of bands | The kernel's interface, which is called per band and stripe and would download every answer many times |
| Layout | One allocation per band, found through a table of addresses. Growth adds a band, and the PTX depends on no geometry | The prototype's single allocation, which growth must copy and recompile for |
| Older versions | Each delta is one more row, and a query repeats its symbol there | The CPU's correction, which rebuilds a 2.4 MB matrix per 32 deltas in every pass. It remains for deltas beyond twice the matrix |
| First proof tier | Three more blocks of each device row | On the CPU it is a 10 MB read in every pass |
| Loading | The edit kernel, with atomic XORs. 1.28 GB load in 0.9 to 1.2 s | A second kernel that transposes |
| Known answers | One check of the sum over all bands, each with its own masks | Shared masks, with which equal errors in two bands always cancel |
| Threads | Up to eight, each running whole passes. A second product starts only with 128 queries waiting | One thread: a query needs about 15 µs of CPU time |

No change was measured by itself: a GPU was available only once. Before that, the generated PTX ran in a throwaway
interpreter behind the driver's API, and `ptxas` reported no spill. The first run on the card passed every test.

## One engine

H200, driver 580, 16 Xeon vCPUs, commit f390b25. `cargo bench -p tpir-scan-engine --bench device`: geometry 17,152 x 389 with
random rows, proofs and known answers; each edit replaces a whole row; a query names a random version of the last second;
every answer is compared with the CPU engine's. Three runs of 3 s.

| Stage | `wgmma` | `mma` |
|---|---|---|
| Masks/s | 433,000; 409,000; 412,000 | 269,000; 267,000; 264,000 |
| Full queries/s | 135,000; 128,000; 132,000 | 85,000; 86,000; 85,000 |
| p99 at 15,000/s, ms | 1.44; 1.49; 1.43 | 1.39; 1.33; 1.36 |
| Masks/s at 100 times the edit rate | 125,000; 112,000; 121,000 | 124,000; 162,000; 120,000 |
| p99 at 15,000/s and 100 times the edit rate, ms | 13; 15; 15 | 14; 12; 15 |

## A cluster on that host

All seven operators and the generator share the card and the 16 vCPUs, with 2M records of 4 KB. `scripts/measure-device`
ran ascending stages of 3 s. No answer was wrong. Each cell is one run unless it says otherwise.

| Load | GPU: rate (p99 ms) | `device = "cpu"`: rate (p99 ms) |
|---|---|---|
| Text, warm, stalls | 16,500 (147; 100; 1,313 in three runs); 15,000 (71; 129); 19,000 refused | 300 (351); 1,500 (445); 1,900 refused |
| Text, warm, no stalls | 10,000 (22) | 1,200 (229); 1,500 (299) |
| Two liars, stalls | 14,000 (61; 195); 15,000 refused 3; another run refused 1 at 4,500 | 300 (410); 1,200 (485); 1,600 refused |
| Random, warm, stalls | 9,000 (158); 11,000 (254) | 100 (1,142); 200 (996); 300 refused |
| Text, new browsers, no stalls | 1,800 (80); 2,100 refused | 600 (245); 800 refused |
| Text, warm, stalls, 100 times the edit rate | 7,000 (71); 10,000 (320, refused 1) | not run |

With stalls the CPU never met 250 ms there, so ratios use its highest rate without a refusal. Liars are avoided once they
are named, so that row is mostly masks. One ladder of browser stages has no result: the generator ran out of descriptors.

| Scan servers' CPU time per query, µs | Scan threads | I/O threads, user (TLS and HTTP/2 included) | I/O threads, kernel |
|---|---|---|---|
| Warm, 10,000 lookups/s | 17 | 60 | 21 |
| Warm, 14,000 to 16,500 | 15; 17 | 45; 48 | 16; 17 |
| New browsers, 1,500 | 70 | 561 | 164 |
| Warm, CPU scan | 1,621 | 69 | 19 |

Extrapolation: 795 µs a query at 15,000 new browsers a second is 8.5 cores per operator, or 11.9 with two operators down,
all fully busy and on loopback.

## What failed

**A high edit rate.** The guess was that row deltas are the cost, so those went to the device. The engine still falls to
under a third of its peak, with both kernels alike and seven cores busy, so the limit is on the host. The likely cause is
the proof: an edit changes up to 18 Merkle nodes, and each query sums its symbols for every node that changed since its
version, about 7,000 of them here. An emulated device with a tiny matrix shows the same 35 µs a query. Untried: computing
those symbols on the device, or for 64 queries at once from transposed shares.

**Full queries on `mma`** reach 85,000 a second, against 120,000 for the prototype at four times the batch. Each pass also
reads the matrix a second time for its eight check masks.

## The second attempt at a high edit rate

[deltas.md](deltas.md#corrections-in-one-engine) has the changes to the host's work, which took the emulator from under 30%
of its peak to between 65 and 76%.

A change also drained the pipeline: it waited until every pass had copied its answers, and the next passes waited for its
work on the host. Since 8e25f90 a pass releases the matrix when its product is done, and a change releases the device before
it updates the host's sections. The emulator computes in the calling thread, so it cannot show that gain.

By calculation, a second of deltas is four more bands beside 67, so the device can keep at most 94%. Each millisecond for
which a change leaves it idle costs another 2% at 20 versions a second. Not built: ordering updates between passes with
events on the device, which would remove that idle time.

`PROFILE=1 scripts/measure-device` divides a query's CPU time by symbol. On Zen 5 with the emulator and answers of 25 KB,
encryption was 2.5 µs of the I/O threads' 41 µs in user mode, and copies 5.6. The guess that TLS is most of that time was
wrong, so 17 µs of scan and 45 to 60 µs of I/O on the Xeon probably exceed 50 µs without TLS.

None of this has run on a GPU, because none was available. The next measurement should run `scripts/test-gpu`, and compare
8 with 12 device threads, since eight were nearly all busy at the peak. For the cluster's ratios, the CPU's baseline is its
highest rate without a refusal at any latency. That bounds its rate at 250 ms from above, so each ratio is a lower bound.

## The second run on a GPU

H200, driver 580.178, 16 Xeon vCPUs, commit b9eb5a20. `scripts/test-gpu` passed at the first attempt: 33 tests, and a fault schedule with two liars in which
11,770 answers were checked at 300 lookups a second and none was refused. The engine's benchmark ran three times, on another host than the first time.

| Stage | `wgmma` | `mma` |
|---|---|---|
| Masks/s | 488,000; 492,000; 490,000 | 288,000; 287,000; 287,000 |
| Full queries/s | 127,000; 134,000; 132,000 | 86,000; 88,000; 86,000 |
| p99 at 15,000/s, ms | 1.63; 1.51; 1.48 | 1.46; 1.55; 1.42 |
| Masks/s at 100 times the edit rate | 372,000; 387,000; 404,000 | 264,000; 265,000; 266,000 |
| p99 at 15,000/s and 100 times the edit rate, ms | 4.7; 4.7; 4.3 | 4.1; 4.4; 4.1 |

At the high edit rate, the engine now keeps 76 to 82% of its peak with `wgmma` and 92% with `mma`, against under 31% and 45 to 61% before.
The GPU was withdrawn before a cluster had been measured behind a relay, or with two liars at a high rate.

## Behind a relay

The run was prepared for commit 7faba1b9 and rehearsed on the emulator, but no GPU could be had in several tries ten minutes apart. K30 stays open.
The next run should alternate the devices three times, on the text table of 2M x 4 KB:

```sh
tpir cluster up --dir DIR --detach --import TEXT_TABLE --browser-tls --device cuda:0
scripts/measure-device DIR cuda:0 -- --browser --stall-share 0.02 --max-keys 50000 --rate 600,1000,1600,2300    # and with `cpu`, from 100
# The load of K30, after removing relay_urls from DIR/client.toml:
scripts/measure-device DIR cuda:0 -- --stall-share 0.02 --corrupt-operators 1,2 --rate 4500,10000,14000,15000
```
