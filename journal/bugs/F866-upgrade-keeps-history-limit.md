# F866: an upgrade keeps the history limit of 100 GB

## Found by

An independent model tester, and a model developer who checked the changelog.

## Symptom

Publishers that 0.3.0 had configured kept 100 GB, which does not hold 90 days at the production rate.

## Cause

That release wrote its default into `config.toml`, and the changelog assumed that the new default applied.

## Fix

The error was in the upgrade steps, which now have the owner choose the limit. Overriding a value in the owner's file could fill a disk.

## Cost

One more step.

## Test

`upgrade_keeps_old_history_limit.py`, which now follows that step. It fails without it. Since only the instruction
changed, it passes on earlier builds too, and no test reads the changelog.
