# F106: a mirror downloaded a version from every source at once

## Found by

An independent model tester, on release 0.3.0.

## Symptom

On a 30 Mbit/s link, a mirror downloaded 6.4 times an 11.6 MB request, which got 504.

## Cause

Each source's task waited 300 ms for a lock, whether or not the holder made progress.

## Fix

Downloads take one of three slots in turn. A later slot opens only when the earlier one's download has stalled or exceeded a
time limit, and both limits grow fourfold with each slot. Other mirrors wait for a publisher's download in the same way. A
download ends as soon as another has delivered the version.

With 0.3 s as the stall limit for publishers too, the mirror still downloaded 2.1 times the request on a busy host, so theirs
is 1 s.

## Cost

A publisher that hangs just after its head reply delays that version by 1 s.
Without a publisher, a liar that sends slowly delays a batch by 2 s, and two by 10 s, instead of 0.3 s.

## Test

`download_slots::tests`, and `transfers::a_version_that_arrives_slowly_is_not_downloaded_from_every_source`.
