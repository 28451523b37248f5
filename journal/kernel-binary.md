# The binary product

A quorum query names planes with a mask, so a group costs three binary products where a GF(8) share costs six, and
the answer is one plane instead of three. The limit is therefore twice the old one: 512 matrix bytes times queries for
each `vgf2p8affineqb`.

## Options

| Option | Result |
|---|---|
| Treat a mask as a share with two planes exchanged, and keep plane 0 of the product | The first correct version. It costs as much as a share, and was never timed. |
| One inner loop over all three planes of a strip, with one set of sums | Not built. It saves two stores of 24 vectors for each 384 steps, under 1% by instruction count, and needs its own operand order. |
| **The existing loops, generic over the list of forms** | A mask has the forms 0, 1 and 2, and the output stage adds their products. Every kernel got it from one trait. |

Every pass has at least eight masks (the known answers), and with liars it has hundreds of shares too. Two calls would
read each band from DRAM twice, so a scan is now an object that advances one block at a time, and the two batches take
turns on a block while it is in L2. The heavier batch goes first, because only its arithmetic is long enough to hide the
read. With one tile of masks each step consumes four new cache lines, so loops over one plane prefetch four, not two.
Neither change was timed by itself.

## Measurements

Zen 3 without GFNI, `avx2`, 32 threads, three runs alternating with f65740c, GB/s for each thread:

| Batch | f65740c | Shares now | Masks | Masks against ISA-L |
|---|---|---|---|---|
| 64 | 105, 106, 106 | 110, 115, 118 | 187, 192, 194 | 9.2x, 9.5x, 9.7x |
| 128 | 145, 142, 138 | 156, 131, 154 | 278, 291, 286 | 13.6x, 14.4x, 14.3x |
| 256 | 164, 158, 167 | 161, 155, 165 | 325, 303, 340 | 15.9x, 15.0x, 17.0x |
| 512 | 179, 192, 171 | 183, 171, 207 | 380, 391, 407 | 18.7x, 19.3x, 20.3x |

Masks at batch 512 ran at 2.08, 2.29 and 1.97 times the shares of the same run. The generic loops cost the shares nothing.

Zen 4, `avx512-gfni`, four threads on a host that was compiling, 4,096 groups, one run: 635, 1,321 and 1,306 GB/s for
masks at batch 64, 256 and 512, against 461, 646 and 618 for shares. Both reach 77 to 81% of the issue limit from
batch 256 on, so the remaining loss is the inner loop's, as before (kernel-roofline.md).

## Zen 5

Four runs of the kernel benchmark with four threads on a busy host, at batch 512 with proofs and deltas, in answers a second
of one thread's CPU time:

| | Runs | Masks are faster by |
|---|---|---|
| Masks | 4,498; 4,705; 4,663; 4,030 | |
| Shares | 2,597; 2,339; 2,256; 1,833 | 1.73; 2.01; 2.07; 2.20 |
| ISA-L | 199; 201; 183; 166 | 22.6; 23.4; 25.5; 24.3 |

Other processes disturbed every run. The best rates of each give 1.81x and 23.4x, against targets of 1.85x and 25x.
