# F12: a layout that does not fit aborts every scan server

## Found by

An independent model tester, on release 0.3.0. This file covers the scan server; the publisher's checks have their own.

## Symptom

One accepted record of 500 KB took the matrix from 11 MiB to 2 GiB. All seven scan servers aborted, and again at every
restart. A relayout waited for scan servers that could not start.

## Cause

The kernel's buffers panic if a mapping fails, and without a limit the operating system kills the process. A scan server
took part in a relayout only while it held the live layout.

## Fix

Before a load, before each band and before growth, the engine compares the added bytes with the least of the host's
available memory, the control groups' remainders and the process's resource limits. A server that is short logs both
sizes, unloads and stays unready. It retries every 3 s, and meanwhile polls its mirror, loads a draft and reports it.
Fallible allocation alone would not have helped, since overcommitted memory fails only when it is touched.

## Cost

A few reads of /proc for each band and each growth. A matrix must leave as much again, at most 128 MiB, free. After the
switch the server loads the new layout once more.

## What remains

The check does not reserve memory, so another process can take it between two bands. The log of deltas is not counted.

## Test

`scan_faults::a_scan_server_that_cannot_hold_the_table_stays_up_and_serves_a_smaller_layout`, and the tests in
`scan-engine/src/memory.rs`.
