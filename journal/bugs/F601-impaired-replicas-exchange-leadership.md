# F601: two of five replicas behind one broken link lead in turn

## Found by

An independent model tester, in the fix of F109.

## Symptom

No edit in 150 s beside a healthy majority.

## Cause

A leader whose entries reached no majority chose any ready replica as its successor, also one that shared its link. That one also
had the longest log.

## Fix

Such a leader chooses among the replicas that its entries fail to reach. The other impaired replica can still win the election
once. A replica that has given up leadership therefore defers its campaigns again at each transfer, until a version is committed.

## Cost

None measured.

## Test

`impaired_links::two_replicas_whose_entries_reach_only_each_other_yield_to_the_majority`, and the script.
