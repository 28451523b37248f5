# F147: a leader whose certificate expires keeps leading

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Every editor's connection failed, beside four healthy replicas.

## Cause

Its connections to replicas and mirrors predated the expiry, so nothing looked wrong.

## Fix

A replica with an expired certificate is not ready, and hands over.

## Cost

None.

## Test

`certificate_expiry::a_leader_whose_certificate_expires_transfers_leadership_and_is_not_ready`.
