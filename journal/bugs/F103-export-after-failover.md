# F103: no export after a failover while three mirrors are down (also F149)

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`tpir export` exited with 3, with every replica ready.

## Cause

Every route needed a session, which begins only after five mirrors have been compared.

## Fix

While a new leader waits, and the replicas' files confirm its head, it has a session for exports only. Its status says `is_export_leader`,
so editors' other requests and `tpir status` still see no leader.

## Cost

None.

## Test

`impaired_links::an_export_works_after_a_failover_while_three_mirrors_are_unreachable`.
