# F451: an overtaken revert leaves no marker

## Found by

An independent model tester.

## Symptom

An import was reverted while the next one ran. The revert of that one published the first again in over 100 records,
unlisted.

## Cause

That of [F450](F450-concurrent-reverts.md): a skipped key got no marker, so its edit still stood.

## Fix

That of F450.

## Cost

That of F450.

## Test

That of F450, in the rounds with a concurrent import.
