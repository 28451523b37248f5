# F250: another table's root document stopped a scan server

## Found by

An independent model tester. The fix of F61 caused it.

## Symptom

After a new deployment was created from an export, the surviving scan servers exited with "cannot load deployment.root".

## Cause

The stored document had a higher serial than the new deployment file, and another table id.

## Fix

A process without a store ignores that file, and replaces it with the next document. Any other error still stops it.

## Cost

None.

## Test

`revocation::a_scan_server_ignores_the_stored_root_document_of_another_table`.
