# F67: a publisher leaks memory for each connection

## Found by

An independent model tester, on release 0.3.0.

## Symptom

About 200 bytes for every connection that it had ever accepted.

## Cause

Every socket joined the egress's list, and only sampling removed it. Publishers do not sample.

## Fix

The list drops closed sockets whenever it would grow.

## Cost

None.

## Test

`egress::tests::closed_sockets_are_freed_without_a_sample`.
