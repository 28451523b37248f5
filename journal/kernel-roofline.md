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
