# F465: a node that could not store a revocation did not apply it

## Found by

A model tester, by reading.

## Cause

A mirror or publisher applies a root document only once it is durable, since stored versions may depend on its keys.

## Fix

The revocations apply before the write. `owner publish` still reports the node as failed.

## Cost

None.

## What remains

While that write hangs, the node reads no further document.

## Test

`revocation::a_mirror_applies_a_revocation_that_it_cannot_store`, on the real programs.
