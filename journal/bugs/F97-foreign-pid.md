# F97: cluster down kills unrelated processes

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Run outside the container that had started the cluster, `cluster down` killed 17 unrelated processes and no node.

## Cause

A locked pid file shows that the node runs, but its number is valid only in the namespace that wrote it.

## Fix

A process is the node only if the pid file is its standard input. If the recorded process is not, the visible processes
are searched, so the host can stop a container's cluster. If none is, the command fails and names the cause.

## Cost

None.

## Test

`local::process::tests::a_signal_reaches_the_holder_of_the_pid_file_and_not_the_process_with_its_number`.
