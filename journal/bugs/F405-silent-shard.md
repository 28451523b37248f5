# F405: a relayout ignores a shard that does not poll

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

The switch came without `--allow-missing-operators`, and three operators' shards reloaded their matrices.

## Cause

`have_loaded_draft` checked that all shards were covered only if some server was pending.

## Fix

It always checks that.

## Cost

None.

## Test

`a_shard_that_does_not_poll_is_awaited`, and the script.
