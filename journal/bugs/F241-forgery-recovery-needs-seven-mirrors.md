# F241: the recovery from a forgery needed all seven mirrors

## Found by

An independent model tester, who followed the runbook. The fix of K3 caused it.

## Symptom

With one operator offline, lookups and edits stayed down after step 4.

## Cause

A retirement invalidates the mark of every mirror that held a forgery, and step 4 is a cold start, which needed three intact
mirrors.

## Fix

Until the first edit after a retirement, a cold start needs five mirrors, like that of a new table.

Keeping a disowned mark complete was rejected: the forgery may have hidden a genuine version of a newer key.

## Cost

K3's remainder includes a block-level rollback of every replica to that interval.

## Test

`retirement::mirrors_that_hold_forged_versions_return_to_the_publishers_table`, which now leaves one mirror stopped.
