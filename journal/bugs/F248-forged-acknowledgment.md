# F248: a forged acknowledgment outlived its key

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

Mirrors that had restarted after storing a forged acknowledgment reported no head, also after the procedure for forgeries.

## Cause

The store ignores the acknowledgments of a retired key, but the catch-up had copied the bare number, which never falls.

## Fix

A mirror that reports no head when a key is retired starts its catch-up again, as a restart would. One that reports a head
waits for no number, so a routine rotation changes nothing for it.

## Attempts

The first fix of F246 tracked only the scan server's manifest, and missed this second source of a number.

## Cost

None.

## Test

`forgeries::forged_acknowledgment_silences_a_restarted_mirror_only_until_the_retirement`.
