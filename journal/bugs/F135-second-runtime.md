# F135: a clone on a second runtime timed out for good

## Found by

An independent model tester, on release 0.3.0.

## Symptom

While the first runtime was idle, every lookup on another timed out.

## Cause

A connection's task ran on the runtime that opened it.

## Fix

Each runtime has its own connections (F132).

## Cost

More connections for a program with several runtimes.

## Test

`check_second_runtime_does_not_wait_for_an_idle_one` in `crates/client/client/tests/connections.rs`.
