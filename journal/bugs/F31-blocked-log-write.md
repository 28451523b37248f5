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

## The exit still waited

With a full queue, `tracing-appender` printed a warning to standard output when it was flushed, and under systemd that is the same full
stream. A fatal error and a panic wrote to standard error directly. All three now use one queue of our own, and wait at most a second for it.
The standard library still writes directly after a failed allocation or a stack overflow, so a watchdog thread ends the process 15 s after the
drain period. Rejected: `O_NONBLOCK` on standard error, which other processes share and which a hung disk ignores. The tests are `exit::*` and
`unread_log::*`.
