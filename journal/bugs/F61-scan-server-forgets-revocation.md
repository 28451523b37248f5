# F61: a restarted scan server accepts revoked keys

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A scan server that restarted while its mirror was down accepted a suspension from a revoked publisher key.

## Cause

It stored no root document and polled only its mirror.

## Fix

It stores the document in `deployment.root`. It polls every publisher and mirror before it listens, and then every 20 s.
Those polls are anonymous, because an operator has only 16 authenticated connections to each node. If the file cannot be
written the document still applies, since an upgraded server may run under an older unit without a state directory.

## Cost

Twelve more idle connections for each scan server, and up to 2 s at a start. The systemd unit has a state directory.

## Test

`revocation::a_restarted_scan_server_keeps_revocations_and_the_suspension_while_every_other_node_is_down` and
`a_scan_server_learns_a_revocation_that_it_missed_while_its_mirror_is_down`.
