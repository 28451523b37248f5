# F59: a new editor file trusts a revoked key

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After the runbook's revocation, `tpir editor add` wrote a file without `revoked_node_keys`. The holder of the revoked
key received the token and gave false acknowledgments.

## Cause

The owner's commands read only a replica's deployment file, which publishing does not change. `table recover`, `owner
suspend` and `status` applied no revocations at all.

## Fix

The commands take the newest root document of the deployment file, the replica's root file, their own `deployment.root`
and every publisher and mirror that replies, and store it. They also follow its operators' addresses. `status` applies
the editor file's revoked keys.

## Cost

Twelve anonymous connections for each command, and 2 s if a node is silent.

## What remains

An editor file holds no root key, so one that was issued before a revocation still needs the runbook's step.

## Test

`revocation::owner_commands_use_a_published_revocation_that_their_deployment_file_lacks`.
