# F57: cancelled queries escape the memory limit

## Found by

An independent model tester, on release 0.3.0.

## Symptom

One connection that reset its queries after 5 ms raised a scan server's memory by 3 GB in 2 s.

## Cause

The reservation belonged to the request's future, which a reset drops. The scan and the forwarder kept the query.
Answers and metadata that waited for a paced link were not counted either.

## Fix

The share owns the reservation, so it lasts until the last stripe or forwarded batch has dropped the query. An answer
waits for the link under that reservation, and a metadata reply takes one while it waits.

## Cost

One small allocation for each query. On a paced link, waiting replies now count towards `max_query_memory_mib`.

## Attempts

The test's first form assumed that the reservation ends with the answer. On a busy machine the scan thread frees it a
moment later, so the test now repeats its query until that is admitted.

## Test

`scan_faults::a_cancelled_query_counts_as_query_memory_until_its_work_ends`.
