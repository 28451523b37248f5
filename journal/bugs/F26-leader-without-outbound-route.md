# F26: a leader that cannot connect to three mirrors keeps leading

## Found by

An independent model tester, on release 0.3.0.

## Symptom

No edit for as long as the fault lasted, with every node ready.

## Cause

The handover looked only at incoming receipts, but the comparison needs outgoing requests.

## Fix

While its comparison waits, the leader asks the ready replicas how many mirrors reply to them, and hands over to one that reaches more.

## Cost

Edits resume after 8 s in the script.

## Test

`impaired_links::a_leader_that_cannot_connect_to_three_mirrors_transfers_leadership`.
