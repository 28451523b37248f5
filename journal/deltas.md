# Deltas at 100 times the edit rate

## Problem

At 833 edits/s, a scan server kept 30 s of whole changed rows and grew from 0.7 to 2.0 GiB. On the shared host, writing
those rows took 1.9 cores and page faults 3. About 28% of the generated edits insert or delete, which moves records
between rows and shifts the rest of each row. An update of equal size changes six or seven blocks of 114.

## Options

Single runs on the 32-vCPU Zen 5 host with four replicas, whose speed varied between them.

| Design | Result |
|---|---|
| Changed blocks, plus each version's matrix until it is unused for 16 passes | Collapsed at 2,000 and 4,000 lookups/s. Longer passes kept more matrices, whose page faults took 12 cores and lengthened the passes. |
| Changed blocks only; each correction builds a temporary matrix | 3,500 lookups/s: 7% refused |
| The same with the changes below (**chosen**) | 3,600 lookups/s: 33 and 0 refused in two runs; 1.3 GiB |

A temporary matrix is checked against a known answer computed when the deltas arrived, so a bit that flips while they
wait is still detected.

The next changes were made together. Their separate effects are from profiles, in cores of the host:

| Change | Before | After |
|---|---|---|
| Coefficients by folding 64 words together, not by 64 parities | 1.0 | 0.5 |
| Constant factors in the known answer's products | 0.43 | under 0.1 |
| Write the temporary matrix eight rows at a time | 2.1 | 1.8 |
| Mirrors trim a delta once, not once per scan server (all mirror time, also with fewer page faults) | 3.3 | 2.3 |

## The limit

Keeping 90% of the peak leaves 3.2 cores for edits. The seven mirrors and three publishers alone use 3.3 to 3.7, since
each reads, patches and hashes every changed row. The 28 scan servers then each apply every change, and the GFNI layout
makes one changed block touch 24 cache lines.

For its first 30 s, a surge also adds about 20 MB/s to each server's memory, and the page faults take up to 4 cores.

## Not built

- Fetching old deltas from the mirror on demand, which would bound the memory. The mirror may have compacted them, so the
  advertised range of versions would no longer be a guarantee.
- Contiguous stripes. A small edit now reaches all five interleaved stripes, but interleaving lets rows widen in place.

## Format 2: deltas stay single rows

A group now has six rows, and a changed row adds the same bytes to one, two or three planes of the operator's blocks.
Combined in the mirror, as before, a delta would be three times the changed bytes, mostly zeros or copies. Compressed
records also differ in size, so nearly every edit shifts the rest of its row.

The feed and the delta log therefore keep the row's own bytes with a three-bit plane mask. A correction packs three deltas
into the planes of one row of the temporary matrix, and a binary mask selects them. A full query needs three masks, one for
each plane of its answer. By construction this is a third of the feed's bytes and the log's memory, and a third of the
correction's arithmetic for a quorum query or half for a full one. The combined form was not built for comparison.

## Corrections in one engine

At 100 times the edit rate, the engine on a GPU kept under a third of its peak ([gpu-scan.md](gpu-scan.md)), and the same
code corrects answers on the CPU. `cargo bench -p tpir-scan-engine --bench device` was run after each of three changes, in three
alternated rounds on four vCPUs of a busy Zen 5 host. Cells are thousands of masks a second at 833 edits/s. The emulator
(`--device emulator --block-count 1`) has rows so narrow that it shows the host's work beside a GPU. The CPU column used
`--device cpu --group-count 7168 --block-count 153 --query-count 128`.

| Change, each added to the one above | Emulator | CPU |
|---|---|---|
| None (5dbcd0f) | 104, 93, 92 | 13.8, 11.6, 11.3 |
| Select deltas for 64 queries at once, from transposed shares and prefix sums (1fc6f90) | 223, 232, 170 | 15.7, 12.2, 17.1 |
| Cache the newest chunks' matrices, up to an eighth of the matrix or 16 MiB (d67321c) | 210, 245, 210 | 13.8, 15.2, 13.2 |
| Merge chunks below 128 KiB, which are the proof tiers' (34c4c1d) | 252, 243, 247 | 17.2, 18.6, 18.7 |
| Any of these at 8.3 edits/s | 306 to 419 | 18.5 to 29.8 |

The cache's own gain is within that host's noise. Unlike the cache that collapsed above, it is bounded by bytes, so longer
passes cannot grow it. A query older than the cache still expands its chunks in every pass.

All three together (0cf72ba against 5dbcd0f), alternated on an idle 32-vCPU Zen 3 host. The cluster has 28 scan servers and
the 1M x 1 KB text table, in stages of 2 s. No answer was wrong.

| | Before | After |
|---|---|---|
| Engine on four vCPUs, masks/s at 8.3 edits/s | 6,942; 7,002; 6,636 | 6,960; 7,018; 6,945 |
| The same at 833 edits/s | 5,167; 5,322; 5,131 (74 to 77%) | 5,898; 5,968; 5,845 (84 to 85%) |
| Cluster at 8.3 edits/s and 5,200 lookups/s, p99 ms (6,050/s exceeds 250) | 191; 191; 208 | 201; 226; 199 |
| At 833 edits/s and 2,750 lookups/s | 438; 327; 344 | 272; 288; 267 |
| At 833 edits/s and 4,400 lookups/s | 578; 447; 2,043 refused | 585; 324; 609 |

**The cluster still misses 80% of its peak**: it exceeds 250 ms at 53%, the lowest stage. The engine is no longer the larger
part. In a profile of seven servers at 417 edits/s and 300 lookups/s on 150,000 records, publishers took 33% of the samples
and mirrors 27%. The kernel's zeroing of fresh pages was 13% of all samples, spread over all three roles.
