# F71: moving a mirror takes its operator down

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After the runbook's procedure, the operator's scan servers kept the old address and lost their leases.

## Cause

They read the address once, at their start.

## Fix

They take it from the newest root document, unless `mirror_address` is set or the deployment file's descriptor was
edited locally. They do not follow a descriptor with another CA.

## Cost

None.

## Test

`revocation::scan_servers_follow_their_mirror_to_a_published_address`.
