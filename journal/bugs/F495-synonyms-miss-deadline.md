# F495: a pasted paragraph with many synonyms misses the decoding deadline

## Found by

A model developer, while fixing F425.

## Symptom

On a busy host, 4 and 6 of 16 such searches were refused as `decoding_timed_out`.

## Cause

The reference workload underestimates the costliest ranking.

## Fix

Open. See [F425](F425-long-term-deadline.md).

## Cost

None.

## Test

None, since it depends on the host's load.
