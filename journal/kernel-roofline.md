# Kernel: the roofline

**Problem.** The scan takes most of the service's CPU time, so its limit is the service's limit. Which resource sets it?

All figures in the `kernel-*` entries come from a 32-vCPU Zen 5 virtual machine that was busy with other work, unless
they name another. A rate `a/b` is the mean and the 90th percentile of short samples, in GB/s (matrix bytes x queries)
per second of thread CPU time. Variants in one table row ran alternately in one process. Rows are not comparable.

## Issue rates

From `experiments/kernel/issue_rates.rs`, one thread, 512-bit operands. The clock is 3.05 GHz.

| Instruction | Per cycle |
|---|---|
| `vgf2p8affineqb` | 2 |
| `vpternlogq`, `vpxorq` | 4 |
| `vpshufb`, `vpermb` | 2 |
| Load or broadcast from L1 | 2 |
| Store to L1 | 1 |

A separate loop over a 384 KiB buffer read one line from L2 in 1.1 to 1.5 cycles in long streams, and in 2.0 to 2.5
cycles in 4 KiB pieces.

Six GFNI instructions multiply 192 matrix bytes by 8 queries, so the **issue limit** is 512 bytes per cycle, 1,560 GB/s.
One core reads DRAM at about 20 GB/s, so memory is the limit below a batch of 80.

## vCPUs are SMT threads

The guest reports one thread per core. With 32 threads a dependent add chain kept its speed (0.33 ns median, 0.40 ns at
the 90th percentile), while a pair of GFNI instructions went from 0.33 ns to 0.38 ns and 0.68 ns. So at any moment some
vCPUs share a core, and which ones changes.

A sibling that runs other code hardly slows the pure GFNI loop, which needs 2 of 8 dispatch slots and no cache. It does
slow the scan, which needs 4.5 slots and most of L2. An inner loop with every operand in L1 ran at 99.7% of the limit in
its best samples and at 74% in its worst quartile. The 90th percentile therefore approximates a core with an idle
sibling, and the mean is what a busy host delivers.

## Wrong guesses

- That two loads per cycle are free. Broadcast operands embedded in the GFNI instruction reach only 80% to 92%.
- That the idle fourth vector pipe is the resource to exploit. The scarce ones are L2 bandwidth and capacity.

## The ceiling with 32 threads

These runs had no other process in the guest. The host's other tenants were active. Each loop kept all operands in L1,
and the loops ran alternately on 32 threads, in mean GB/s per thread.

| Loop | 32 threads | 8 threads |
|---|---|---|
| GFNI alone | 1,275 | 1,491 |
| With the XORs that accumulate, from registers | 1,180 | 1,376 |
| With loads: 12 x 2 tile (the product's), one plane; two planes | 1,026; 1,015 | 1,313; 1,273 |
| 7 x 3 | 1,071; 963 | 1,328; 1,254 |
| 5 x 4 | 1,051; 991 | 1,308; 1,242 |
| 3 x 5 | 1,046; 910 | 1,295; 1,193 |
| 12 x 2 with embedded broadcasts in 4 groups; in 8 | 1,100; 1,036 | 1,264; 1,256 |
| Embedded broadcasts only: 13 x 2; 8 x 3 | 955; 900 | 1,161; 1,119 |

So the inner loop reaches 80% of the issue limit before it touches L2 or DRAM. In probes over two hours it had
70% to 82%. A target of 85% on 32 such vCPUs is above that. Zero operands ran as fast as random ones, which rules out
power throttling. 192 `nop` instructions took as long as one step of the tile, so the shared front end is the limit.

Pinned threads kept their speed for seconds, from 680 to 1,150 GB/s depending on the vCPU. A dependent load took 7 ns
within 384 KB, 73 ns within 2 MB and over 200 ns within 4 MB: a vCPU gets about 1 MB of the L3 cache. 6,000 lines on
separate 4 KiB pages of the guest's huge pages took 16 to 30 ns, which suggests small pages on the host.
