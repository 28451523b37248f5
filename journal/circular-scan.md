# Circular scan against discrete batches

## Problem

The kernel is efficient only on a batch, and a pass takes tens to hundreds of milliseconds. With discrete batches a
query waits for the running pass and then for its own. In a circular scan it joins at the next step and leaves one pass
later. That costs bookkeeping, because the table can change in the middle of a query's pass.

## Method

The variant `discrete` of `experiments/scan-variants/variants.patch` admits queries only at step 0 of a stripe. Stripes
are not synchronised, so one barrier across all stripes remains untested. On commit b0d5a58:

```sh
git apply experiments/scan-variants/variants.patch && cargo build --release
target/release/tpir cluster up --dir "$PWD/cluster" --synthetic 200000x1024 --no-start
STAGE_SECONDS=2.5 experiments/scan-variants/compare "$PWD/cluster" 4500,5200,5800,6400,7000 product discrete
```

All seven operators (one server with five scan threads each) and the generator share an otherwise idle 32-vCPU Zen 3
machine. It has AVX2 only, so the 200,000-record table stands in for the reference table on GFNI, with a roughly similar
ratio of scan to network cost. Nothing here was measured on GFNI.

The load is open-loop Poisson with Zipf keys and 30,000 edits/hour. Every answer was checked and none was wrong. Each
stage has 1 s of warm-up and 2.5 s (or 3 s) of measurement, which is short: near saturation the p99 is noisy. The
variants alternate, and each cell lists p50/p99 in ms for rounds 1, 2 and 3. "shed" means that at least 1% was refused.

## Results

1M x 1 KB, 13 bands:

| Lookups/s | Circular | Discrete |
|---|---|---|
| 600 | 72/95, 66/92, 66/82 | 102/129, 111/152, 102/127 |
| 900 | 123/165, 109/139, 90/119 | 174/228, 154/208, 117/150 |
| 1,100 | 266/376, 174/263, 131/157 | 277/356, 257/386, 157/210 |
| 1,250 | 198/327, 207/286, 183/236 | 431/shed, 410/536, 227/303 |
| 1,400 | 331/shed, 269/354, 220/279 | 423/shed, 451/shed, 219/347 |
| 1,550 | 442/shed, 383/shed, 244/360 | 531/shed, 496/shed, 401/shed |
| Highest stage with p99 <= 250 ms | 900, 900, 1,250 | 900, 900, 1,100 |

200,000 x 1 KB, 6 bands. The rates up to 4,400 ran on one machine with 3 s stages, and the others on a second.

| Lookups/s | Circular | Discrete |
|---|---|---|
| 20 | 15/25, 13/28, 13/27 | 13/21, 13/27, 15/25 |
| 2,000 | 20/30, 16/24, 17/24 | 25/34, 26/38, 26/36 |
| 3,000 | 25/39, 19/29, 25/42 | 38/55, 32/51, 36/53 |
| 4,000 | 37/58, 33/62, 32/54 | 61/98, 42/65, 48/86 |
| 4,400 | 62/138, 37/63, 40/63 | 59/94, 51/83, 57/104 |
| 4,500 | 80/136, 53/86, 54/80 | 123/187, 84/139, 66/100 |
| 5,200 | 176/283, 124/246, 92/152 | 189/262, 152/215, 93/147 |
| 5,800 | 453/726, 181/241, 217/341 | 463/shed, 252/437, 227/349 |
| 6,400 | 450/shed, 430/553, 290/819 | 572/shed, 481/shed, 352/466 |
| Highest stage with p99 <= 250 ms | 4,500, 5,800, 5,200 | 4,500, 5,200, 5,200 |

## Choice

The circular scan. On the reference table at 600 and 900 lookups/s, discrete batches have 1.3 to 1.7 times its p50 and
p99 in all six pairs. The highest rate within 250 ms is one stage higher in two of six rounds and equal in the others.
At 5,200 lookups/s on the small table, discrete batches had the lower p99 in all three rounds.

## Wrong guesses

- "One pass instead of two" suggested half the p99 and a clearly higher peak. At a given rate both designs have the
  same batch size, so they saturate together, and the latency curve is steep there.
- A single pilot run, on a machine whose vCPUs were waiting for the host, showed discrete batches ahead (p99 91 against
  147 ms at 3,500 lookups/s). Three alternated rounds at that rate gave 80, 55 and 75 against 64, 43 and 43 ms.
