# F9: undoing a revert selects another credential's

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With a shared import id, `revert revert:weekly` republished another credential's bad import.

## Cause

The second revert had the id `revert:weekly@EDITOR`, which nothing printed, and the short id silently meant the first.

## Fix

A revert prints its id. A name that matches several reverts is refused with their full names, and each can be named with
`@EDITOR`.

## Cost

None.

## Test

`the_reverts_of_imports_that_share_an_id_have_distinct_names` in `cluster/reverts.rs`.
