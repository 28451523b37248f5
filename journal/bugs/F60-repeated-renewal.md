# F60: after two renewals, the revocation hits the wrong key

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A second `node renew` overwrote `previous.crt`. The documented revocation succeeded, and the leaked key still issued
credentials.

## Cause

Only the latest replaced certificate was kept.

## Fix

`previous.crt` accumulates every replaced certificate, and `revoke-certificate` revokes each one that has not expired.
Numbered files were rejected, since the documented command names one file.

## Cost

A revocation may add keys that never leaked to the root document, at 32 bytes each.

## Test

`revocation::owner_commands_use_a_published_revocation_that_their_deployment_file_lacks`, which renews twice.
