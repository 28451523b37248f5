# F31: a blocked log write keeps a leader from handing over

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With its log on the hung disk, the leader blocked while it logged the hang.

## Cause

Every task wrote its own lines to standard error.

## Fix

One thread writes them from a bounded queue (`tracing-appender`), which the process flushes at its end.

## Cost

Lines are dropped while 16,384 wait, and a killed process can lose its last ones.

## Test

`slow_disks::replicas_whose_logs_are_not_read_accept_edits`.
