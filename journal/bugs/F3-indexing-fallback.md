# F3: the indexing fallback undoes a later import

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An import waited for its relayout, a one-row fix was acknowledged, the relayout failed, and the fallback wrote the file's
rows again.

## Cause

The fallback indexed by writing records, and the sender took the credential's own concurrent imports for harmless.

## Fix

The sender keeps and lists every edit that follows the comparison, whoever made it. The fallback first compared hashes
before it wrote; F144 then replaced it with `/v1/index`, which writes no record at all.

## Cost

Two simultaneous imports of one credential list each other's keys as `keep`.

## Test

`an_import_keeps_a_correction_that_follows_its_comparison` in `cluster/corrections.rs`. It used to expect that the
credential's own concurrent import is overwritten, and now expects it to stay.
