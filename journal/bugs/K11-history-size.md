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

The history is lost with every publisher disk, unless it was backed up. No fix exists within the other promises. What survives
that loss is the owner's backups, from which the runbook restores the history, and the operators' disks:

- Operators never receive the history (E18).
- Encryption would not help. A mirror needs about twice the table and its log (R16), which is tens of GB in production. The
  previous values of 90 days are 30,000 x 24 x 90 x 4 KB = 265 GB before compression, and may be incompressible.

Any further node of the owner that kept a copy would be one more publisher disk.
