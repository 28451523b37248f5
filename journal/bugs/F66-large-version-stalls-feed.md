# F66: a large version stalls a feed on a slow link

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A scan server downloaded the same version again and again, and never regained its lease.

## Cause

A timeout of 25 s covered the whole reply, and each whole frame of a load.

## Fix

Requests to the mirror fail only after 25 s without progress.

## Cost

None. Progress is an HTTP/2 frame, so the link needs about 100 kbit/s.

## Test

`scan_faults::a_version_that_takes_over_thirty_seconds_to_download_reaches_the_scan_server`.
