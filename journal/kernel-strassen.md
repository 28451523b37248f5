# Kernel: Strassen levels and other ways to multiply less

**Problem.** The inner loop is bound by GFNI issue, so only fewer multiplications can pass that limit. Each Strassen
level removes an eighth of them. See [kernel-roofline.md](kernel-roofline.md) for the host and the notation.

## Strassen

The commit "Shrink the GFNI kernel's cache footprint" has a generic implementation of one and two levels. Share sums are
computed once per call. Matrix sums are formed in registers by the first tile and stored for the others, and products
are added to their outputs from registers. It uses Strassen's original formulas: Winograd's variant saves additions
only by storing intermediate sums, and has more terms per operand when flattened.

32 threads, 2,048 rows by 29 blocks. "Best layout" stores two strips together; it was timed without checking answers.

| Batch | No level | One level | One level, best layout | Two levels |
|---|---|---|---|---|
| 256 | 891/1185 | 747/1003 | 784/1062 | 478/653 |
| 384 | 947/1206 | 877/1159 | 909/1190 | 587/819 |
| 640 | 902/1195 | 859/1177 | 871/1206 | 574/912 |
| 1,000 | 885/1108 | 871/1156 | 888/1149 | 480/811 |
| 1,400 | 875/1103 | 801/1122 | 842/1202 | 488/772 |

Three levels were not built, since two lose 35% or more.

`experiments/kernel/loop_orders.cpp` shows why, by keeping one buffer at a time in L1. Batch 320, no transposition:

| Kept in L1 | No level | One level |
|---|---|---|
| Nothing | 946/1269 | 766/1067 |
| Share operands | 971/1302 | 893/1242 |
| Matrix | 993/1309 | 1001/1367 |
| Everything | 1055/1363 | 1105/1502 |

One level reads 1.7 times as many matrix lines from L2 for each operand, uses each for half as many queries, and makes
the share operands 1.75 times as large, so the working set leaves the 1 MiB L2 cache. In the model, the best blocking
gained 4% to 5% at batch 960 and nothing up to 480. The real kernel also has to prepare the larger operands.

**Choice:** no Strassen. Removing it also removed packing and the list of products. A CPU with a larger L2 cache might
decide otherwise.

## Fewer than six products per GF(8) product

Multiplying one symbol by n symbols needs at least 5.25 n binary products (the Griesmer bound). Reaching that would equal
a Strassen level without its L2 traffic. `experiments/kernel/rank_search.rs` walked the flip graph for 25 s per shape:

| Shape | Karatsuba | Found |
|---|---|---|
| 2, 3, 4 or 6 symbols by one | 6 each | 6 each |
| 2 x 1 by 1 x 2 | 24 | 23 |
| 3 x 1 by 1 x 2 | 36 | 35 |
| 2 x 2 by 2 x 2 | 48 | 42, as Strassen |

A separate search among algorithms with the field's sevenfold symmetry found none with 21 products for four symbols or
28 for five. The 23-product algorithm saves 4% but nearly doubles both operands, as Strassen does, so it was not built.

## Wrong guess

That matrix sums would be free, because a vector pipe and half the load slots are idle. That holds only in L1.
