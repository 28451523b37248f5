# F466: `cluster down` took a slowly exiting node for one in another container

## Found by

The developers, once in a test on an overloaded host.

## Cause

An exiting process has no standard input but still holds its lock, and had only 2 s to release it. The timeout could also expire
during a slow search of `/proc`, after the process had ended.

## Fix

A process that is visibly exiting has 60 s, and the lock is checked once more after the timeout.

## Cost

None.

## Test

`process::tests::a_process_that_exits_slowly_does_not_count_as_running_in_another_container`.
