# F191: a revoked credential's streams block reverts

## Found by

A lead of an independent model tester, who read the code of release 0.3.0.

## Symptom

64 open exports of one credential refused every import, revert and `editor list`, also after its revocation.

## Cause

Only the start of a request checked the credential, and the owner shared the editors' limits.

## Fix

Streams and uploads check their credential every second. The owner has limits of its own.

## Cost

A valid credential can still take all 64 streams until it is revoked. An export ends when its token is replaced.

## Test

`open_streams_neither_block_the_owner_nor_outlast_their_credential` in `group/large_transfers.rs`.
