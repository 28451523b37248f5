# F192: an import replaces a relayout with options

## Found by

A lead of an independent model tester, who read the code of release 0.3.0.

## Symptom

The relayout at the end of a large import replaced a running one with `--row-bytes`, or cleared
`--allow-missing-operators`.

## Cause

The import always sent a default request.

## Fix

It follows a running job that has options, and starts its own only if that leaves its titles unindexed.

## Cost

A job that starts between those two requests is still replaced, and its command says so.

## Test

`an_import_does_not_replace_a_relayout_with_options` in `cluster/row_width.rs`.
