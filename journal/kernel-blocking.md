# Kernel: register tiles, cache blocking, prefetching and huge pages

**Problem.** The first GFNI kernel ran at 61% of the issue limit on average and 70% at the 90th percentile, at batch 256.
Its profile showed 84% of the time in the inner loop, 6% in writing answers, 3% in loop control and 3% in transposing
shares. See [kernel-roofline.md](kernel-roofline.md) for the host and the notation.

## Result

Bands of 2,048 rows by 29 blocks, 8 threads. The issue limit was 1410/1550.

| Commit | Batch 64 | 128 | 256 | 352 | 1,000 |
|---|---|---|---|---|---|
| Add the GFNI and Four Russians scan kernels | 690/910 | 769/1027 | 863/1087 | 885/1091 | 649/914 |
| Shrink the GFNI kernel's cache footprint | 773/982 | 850/1092 | 919/1124 | 959/1179 | 762/1065 |
| Remove Strassen and packing from the GFNI kernel | 873/1137 | 989/1264 | 1057/1267 | 1028/1269 | 872/1147 |
| Keep the GFNI output stage in registers | 894/1172 | 1006/1282 | 1062/1283 | 1040/1284 | 868/1142 |

In this table the variants of one column ran alternately. The second commit contains
`experiments/kernel/switches.patch`, the driver and most of the switches used below.

## Register tile

From `experiments/kernel/register_tiles.py`: fraction of the issue limit with all operands in L1.

| In registers | Best samples | Median |
|---|---|---|
| Sums, 12 query groups x 2 vectors (**chosen**) | 0.997 | 0.92 |
| The same, adding two planes on the fly (**chosen** for half of the forms) | 0.996 | 0.89 |
| The same, adding four terms, as one Strassen level needs | 0.94 | 0.80 |
| Sums, 12 x 2, embedded broadcasts | 0.92 | 0.77 |
| Sums, 4 x 4 | 0.997 | 0.93 |
| Sums, 4 x 4, adding two planes | 0.986 | 0.85 |
| Matrix, 12 row groups x 2 vectors, adding two planes; sums in memory | 0.95 | 0.81 |

The 12 x 2 tile needs all 32 registers. rustc 1.95 compiles the intrinsics without a vector spill, so there is no
inline assembly.

## Each change by itself

Mean rates. "Model" is `experiments/kernel/loop_orders.cpp`, which makes the scan's memory accesses but no answers.
Identical variants differed by up to 3%.

| Change | Batch | Without | With | Kept |
|---|---|---|---|---|
| Prefetch the matrix in the inner loop (model) | 240 | 736 | 979 | yes |
| Prefetch it in a burst before each tile instead (model) | 240 | 979 | 740 | no |
| Also touch each page of the next block, to batch TLB misses (model) | 240 | 979 | 980 | no |
| Prefetch unconditionally instead of once per line | 256 | 1062 | 1089 | yes |
| Store a strip's three planes together (model) | 240 | 923 | 970 | yes |
| Contiguous sums per tile, with cheaper loop control (concurrent processes) | 384 | 822 | 896 | yes |
| Store the sum of two planes once and reuse it (packing) | 32; 256 | 424; 1096 | 382; 1101 | no |
| Packing in the AVX2 GFNI kernel | 32; 256 | 345; 382 | 330; 405 | no: both widths share one loop |
| Matrix on huge pages | 64; 256; 1,000 | 726; 978; 1027 | 843; 1023; 1047 | yes |
| Scratch on huge pages | 256 | 1096 | 1081 | no |
| Split batches above 384 | 1,000; 1,400 | 885; 875 | 928; 916 | yes |
| Bands of 1,024 rows instead of 2,048 | 256 | 828 | 788 | no |
| Bands of 4,096 rows | 128; 256; 1,000 | 799; 790; 855 | 716; 781; 797 | no |
| Prefetch answers 16 queries ahead in the output stage | 256; 1,000 | 957; 962 | 1018; 1038 | yes |
| Also prefetch answers in the inner loop | 256; 1,000 | 1017; 899 | 1033; 900 | no |
| Prefetch sums in the output stage | 256 | 1018 | 999 | no |
| Answers aligned to 64 bytes | 256 | 855 | 862 | no |
| Recombine the Karatsuba products after each tile (concurrent processes) | 128; 256 | 823; 824 | 807; 876 | no: not reproducible |
| Spread share prefetches over the transposition, 1-block matrix | 256 | 750 | 810 | yes |
| Output stage in registers, 64-row matrix | 256 | 401 | 505 | yes |

Loading rows into a resident band ran at 2.8, 6.3, 7.6 and 5.3 GB/s with 1, 8, 32 (**chosen**) and 256 row groups per
pass over the columns.

## What is left

Skipping the output stage gains 7%, and skipping the share transposition 3% at 29 blocks. Neither overlaps the
multiplications. Sums that persist across bands would remove most of the first, but queries would have to join and
leave in fixed groups of eight. That was not built.

## Wrong guesses

- That repeated prefetches of one line were the reason for slow small batches. The branch that removed them cost 3%.
  The real cost was rereading planes from L2 and storing their sums.
- That packing, which every floating-point matrix product does, pays here. The packed strip does not stay in L1 beside
  the streams that produce it, so each store costs a fill and a write-back.
- The model first showed no gain from prefetching. Its stride was never set.

## Second attempt: the output stage and large batches

32 threads, 57 blocks, mean GB/s. The variants of one row ran alternately in one process.

| Change | Batch | Without | With | Kept |
|---|---|---|---|---|
| Split batches above 640 instead of 384 | 280; 400; 450; 510; 630 | 776; 720; 724; 779; 795 | 796; 794; 803; 803; 811 | yes |
| Answers at varied offsets in their pages | 200; 400 | 627; 685 | 659; 702 | yes, in the scan server |
| Recombine products from registers and prefetch answers between tiles | 280; 380; 560; 768 | 811; 827; 844; 851 | 822; 849; 849; 834 | no |
| The same with hints that fetch operands from L2 | 280; 380; 480; 768 | 915; 908; 874; 910 | 906; 900; 880; 895 | no |

The last two are `experiments/kernel/register-recombination.patch`, on commit 64f9a3c. The allocator gives buffers of one
size equal page offsets, so one block of every answer fell in the same few cache sets.

A model of sums that persist across bands, which computes no answers:

| Model | Batch 192 | 288 | 384 | 768 |
|---|---|---|---|---|
| Everything in L1 | 1,041 | 1,058 | 1,053 | 1,070 |
| The product's loop order, 2,048 rows | 730 | 837 | 877 | 916 |
| 1,024 rows | 678 | 800 | 854 | 897 |
| One tile's operands stay in L1 over four strips | 622 | 744 | 762 | 868 |
| Plane sums packed in L1, 1,024 rows | 613 | 760 | 818 | 893 |
| The same with a 6 x 3 tile | 649 | 757 | 846 | 904 |

Prefetch variants of the model at batch 384, against 842: none 613, non-temporal 813, a second cursor 865, hints from L2
to L1 859 to 868. In another run, touching each page ahead gave 866 against 866.

**Wrong guess:** the model first seemed 14% to 23% faster than the kernel. They had run one after the other, while the
host's speed changed. In one process, the kernel with the model's output stage was no faster, and it too reached 900.
Persistent sums were therefore not built. Below batch 300 the model stays slow even when every load hits L1, as long as
its prefetches run: the slower vCPUs are out of memory bandwidth.

## Third attempt: the cache level of the prefetch

At the one-host peak a pass has a batch of 100 to 250. The CPU times of release 0.4.0 fitted 83 ms + 0.48 ms for each query, so the read from DRAM and the arithmetic added up
where they should overlap. All earlier variants prefetched into L1 or bypassed L2. Our explanation is that a request from DRAM then holds one of L1's few miss buffers, and the inner
loop needs seven of those in each step for lines that are in L2. No counter confirms that, since the guest has none.

Four threads of a busy Zen 4 host, each with 24,576 rows by 57 blocks. Cells are median CPU ms for 1.12 GB of masks' products. The variants of a row alternated nine times in one process, and gave equal
answers. `experiments/kernel/prefetch-hints.patch` has them and the driver.

| Batch | Into L1 (0.4.0) | Into L2 (**chosen**) | Hint T2 | Into L2, and into L1 just ahead | Into L2, with a second cursor | No prefetch |
|---|---|---|---|---|---|---|
| 8 | 67 | 70 | 69 | 76 | 72 | 57 |
| 48 | 94 | 74 | 66 | 65 | 71 | 93 |
| 96 | 125 | 88 | 86 | 91 | 94 | 146 |
| 144 | 135 | 122 | 120 | 124 | 124 | 181 |
| 192 | 178 | 170 | 170 | 165 | 172 | 225 |
| 384 | 334 | 338 | 332 | 345 | 329 | 372 |

A pass now costs the larger of its read and its arithmetic. Distances of 0.75 to 4 times the present one were equal within the noise, and a quarter was 15 to 30% slower above batch 100.
The `avx2` kernel gained 10 to 12% at batches 16 and 64, and 2% at 128, in two alternated runs on that host. AArch64 is unchanged, because we cannot time it.

**Wrong guess:** the second attempt concluded that small batches are out of memory bandwidth, because they stayed slow "as long as its prefetches run".
