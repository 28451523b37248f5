# F763: growth stops single publisher

## Found by

An independent model tester.

## Symptom

Edits stop while three mirrors list over twice as many publishers as the group has. Restart the mirrors with the current
`publishers`.

## Cause

The fix of F683 caused it. See the [tester's report](../finds/eleventh-core.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`storage/growth_stops_single_publisher.py`, as an expected failure.
