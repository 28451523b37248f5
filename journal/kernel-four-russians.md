# Kernel: Four Russians tables, alone and beside GFNI

**Problem.** CPUs without GFNI need another way to multiply bit matrices. On CPUs with it, table lookups might use the
idle load slots. See [kernel-roofline.md](kernel-roofline.md) for the host and the notation.

## Alone

A tile is T tables of all sums of k rows. Mean GB/s of the AVX2 kernel on an otherwise idle 32-vCPU Zen 3 machine, 32
threads:

| Batch | k=2, T=16 | 3, 16 | 4, 16 | 5, 8 | 5, 12 | 6, 6 | 6, 8 |
|---|---|---|---|---|---|---|---|
| 1 | **5** | 5 | 4 | 3 | 3 | 2 | 2 |
| 8 | **32** | 33 | 29 | 23 | 22 | 16 | 15 |
| 32 | 65 | 80 | **82** | 71 | 67 | 54 | 53 |
| 128 | 78 | 112 | 131 | **133** | 126 | 118 | 123 |
| 256 | 83 | 112 | 144 | 153 | 143 | 145 | **157** |
| 1,000 | 90 | 133 | 163 | 175 | 174 | 189 | **201** |

**Choice:** the bold entries, by batch size. One safe implementation serves AVX-512, AVX2 and the portable kernel.

- On Zen 5, k=7 was slower than k=6 at every batch size (212 against 234 at 1,000).
- Extracting indices with `rorx` in inline assembly gave no consistent gain (198 against 185 at batch 256, 224 against
  230 at 1,000).
- Emulating GFNI with `vpshufb` was not built. Its limit with AVX2 is 128 bytes per cycle, that of k=4, and it would not
  have provided the portable kernel.

With AVX-512 on Zen 5, tables reached 273 GB/s at batch 256 and 329 at 1,000, under a third of the GFNI kernel.

## Beside GFNI

From `experiments/kernel/register_tiles.py`: work done as a fraction of the GFNI issue limit, with everything in L1.

| Inner loop | Best samples | Median |
|---|---|---|
| GFNI alone | 1.00 | 0.92 |
| 1 lookup per 4 GFNI; k=8, free tables, sums in registers | 1.21 | 0.97 |
| 1 lookup per 2 GFNI, likewise | 1.03 | 0.88 |
| 1 lookup per 5 GFNI; k=6, free tables, sums in memory | 1.14 | 0.87 |
| 2 lookups per 5 GFNI; k=6, tables built for batch 1,024, sums in memory | 0.98 | 0.75 |

**Choice:** not in the product. The mix passes the issue limit only with an idle SMT sibling, and loses in the median.
These loops are an upper bound: real tables take 32 KiB of the L1 cache through which the GFNI operands stream, and need
batches of about 1,000, whose operands do not fit in L2. A full kernel was therefore not built.
