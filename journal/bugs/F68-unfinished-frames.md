# F68: unfinished headers and frames are in no budget

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Up to 730 KiB for each anonymous connection.

## Cause

hyper's HTTP/1.1 buffer had its default of about 400 KB, and anonymous clients could send HTTP/2 frames of 256 KiB.

## Fix

Both are limited to 16 KiB.

## Cost

A share above 16 KiB arrives in several frames. A request with over 16 KiB of HTTP/1.1 headers is refused, as over
HTTP/2.

## Test

`limits::long_unfinished_header_or_frame_closes_an_anonymous_connection`.
