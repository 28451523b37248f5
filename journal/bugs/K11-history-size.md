# K11: the default size did not hold 90 days

## Found by

A model developer, by extrapolation.

## Symptom

At 30,000 edits of 4 KB an hour, 100 GB held about 65 days of text.

## Cause

The default was chosen before the size of an edit was measured.

## Fix

The default is 600 GB. That covers 90 days of incompressible values with one version for each edit, which redb rounds up to 8
KiB. The retention period thus binds first, and text needs about 150 GB.

## Cost

A replica whose configuration omits `history.max_bytes` may use more disk.

## What remains

The history is lost with every publisher disk, unless it was backed up. No node can restore what only those disks held, and
operators must not receive it (E18). An encrypted copy in the signed versions would be a new format, and 90 days of it on
every mirror.

## Test

`history::tests::the_default_size_holds_the_retention_period_at_the_production_rate`.
