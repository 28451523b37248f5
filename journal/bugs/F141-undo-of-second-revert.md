# F141: undoing a revert also undoes an earlier one

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An import id was reverted, used again and reverted again. Undoing the second revert republished the rows of the first.

## Cause

All reverts of one target shared an import id.

## Fix

A revert gets a new run number, as in `revert:2:ID`, if its target has an edit since the previous run began. The cursor
carries the number. A name without one is refused if several runs match. A new id for every command was rejected, because an
interrupted revert could then not be undone as one.

## Cost

Repeating the revert of an editor first scans the history since its previous run.

## Test

`undoing_a_revert_leaves_an_earlier_revert_of_the_same_target` in `cluster/reverts.rs`.
