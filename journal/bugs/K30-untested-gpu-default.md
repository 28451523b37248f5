# K30: the default device was untested

## Found by

The developers, by reading.

## Symptom

`auto` selected a GPU, although the ownership of its buffers had changed in 8e25f90 and had run only on the emulator.

## Attempts

`scripts/test-gpu build` works. No GPU could be had to run it, in over fifteen tries on several occasions.

## Fix

`auto` selects the CPU, and a GPU is used only when it is named.

## Cost

A host that relied on the default falls to about a tenth of its capacity until `device` is set.

## What remains

`scripts/test-gpu` has since [passed on an H200](../gpu-scan.md#the-second-run-on-a-gpu), but the four refusals of the earlier run are unexplained. The bug stays open.

## Test

`name::tests::the_default_looks_for_no_gpu`.
