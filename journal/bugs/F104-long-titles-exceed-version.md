# F104: small requests with long titles end the leader's session

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Twenty concurrent requests of 16 long Chinese titles made a version of 111 MB, and the leader began a new epoch.

## Cause

A version took 256 index changes, each assumed to touch 30 lists. These touched 500.

## Fix

A change counts once for each 64 bytes of title and keywords. A small request that exceeds the count alone has its lists
placed at once, may write 32 MiB of them, and ends the version. Applying the bulk limit on rows to it was tried first, and
refused these valid requests. At first only the limits on bytes and planning time ended the version, so on an idle machine
two such requests could share one, and the test failed.

## Cost

Such requests take a version each, and are queued as bulk requests, so a single edit waits for at most one of them.

## Test

`each_small_request_with_many_long_titles_fills_a_version` in `group/large_transfers.rs`.
