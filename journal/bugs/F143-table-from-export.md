# F143: a deployment created from an export loses its corrections

## Found by

An independent model tester, on release 0.3.0.

## Symptom

The first feed into the new deployment undid every correction, at exit 0.

## Cause

A new table has no gap, so all its records count as never corrected.

## Fix

`--from-export`, which the runbook now uses, records one request without history in version 1. A JSON Lines export cannot be
told from a feed, and giving every new table a gap would refuse every second import.

## Cost

The owner must pass the option.

## Test

`a_table_that_was_created_from_an_export_has_a_gap` in `cluster/corrections.rs`.
