# Publisher groups, root records, retries and reverts, after the fixes of F661 to F722

By an independent model tester, on commit d2bde52c with default options. Causes come from reading the code. "Fix" is a suggestion.

## F761. If most replicas leave while others join, acknowledged edits are lost
B3, O10. `storage/replaced_majority_keeps_receipts.py`. The group goes from five replicas to three: replica 0 and two at new addresses.
As in F645, the four that leave start again, which needs the runbook's steps omitted, and the mirrors have not restarted yet. One to three
acknowledged edits are then verified absent: 3 of 6 runs with 50 ms fsyncs on the new group; without them, 1 of 6 at 8.3 edits/s and 0 of 4
at 30. Control 0 of 2. The runbook says that the new group gets no receipts if most replicas leave, and the changelog has no condition.
Cause: `record_group_size` compares only counts, and 3 is not under half of 5. Fix: publishers state their members, and a mirror withholds
receipts if most of those that it lists are missing; or the runbook forbids new addresses in a change that removes replicas. 0.3.0 was not run.

## F762. Padding makes a restarted reader forget a stored rotation
C7, O12, L3. `servers/padded_chain_hides_stored_rotation.py`. As F681 with one process, but the owner's rotation has serial 3, and the liars
append to rival 2 a copy with one changed signature bit. The reader has stored the owner's serial 4, yet each later `tpir get` prints
"Take 500 mg" and exits with 0. 2 of 2; control (no padding) refused, once. The reader of 0.3.0 never moves to the owner's chain.
Cause: verification skips the padding, but `iterate_rotations` counts it, so `is_key_rotated_in` is false. `leads_to` holds through
`verify_successor`, so there is no conflict either. Only nodes call `remove_padding`. Fix: remove it from received and stored chains.

## F763. Mirrors that list over twice a healthy group's size stop its edits
R4, O10. `storage/growth_stops_single_publisher.py`. Mirrors restart with three `publishers` before a single replica is joined by two more.
With `--shrink`, the runbook is followed from five to three and then to two; neither step removes most replicas, so no mirror restarts.
No put is acknowledged within 30 s: 2 of 2 each. The controls and build 685eecdc pass, once each. Cause: the rule of F683.
Fix: the runbook restarts the mirrors with every change, and in a growth only after the publishers.

## F764. The former group exports a stale table while its old receipts last
E4. `storage/former_group_reads_with_old_receipts.py`. In F682's situation, the mirrors restart together with the new `publishers`. The new
group acknowledges 204, and the former group then exports 103 with exit 0. 2 of 2; control (5 s later) exports 204, once.
Cause: `read_newest_view` skips its check while it counts five receipts, which last 4 s. 0.3.0 was not run.

## F765. A new reader gives up after two rounds of resets, with idle replicas untried
B5, C13, O7. `faults/two_reset_rounds_refuse_new_readers.py`. As F722, but two operators have lost both replicas: 18 and 21 of 200 lookups
are refused as `overloaded`. With `--three-replicas`, all seven have one idle replica of three: 45 of 200. Both controls, and the reader of
0.3.0 in both cases: 0 of 200. The reader of 685eecdc: 11 of 200. Cause: `is_shed` counts an operator after a reset at any endpoint,
skips `try_failover`, and allows two rounds.

## Tried without a find
| Change | Tried |
|---|---|
| F721 | Its script (passed twice; one set-up failed on busy cores). 170 root rotations with mixed deployment files, restarts and one reader's store |
| F644 | Only its script |
| F603 | Its script. 36 overlapping relayouts while leaders and mirrors were killed or paused: 318 edits and 393 lookups, none lost, wrong, refused or backward |
| F661, F662 | Their scripts. 312 random imports, puts, reverts and restores, with prefixes and revocations, compared with a model of values |
| F663 | Its script, and 12 cases of omitted or cleared keywords and ranks |
| F682 | An export with all mirrors paused took 3 s |

## The changed scripts
- F683: only a restart of the mirrors was added, after the edits; the verdict is the same. It was not run on the build with the lease.
- F645: the verdict is the same, and the removed replicas now run to the end. On 685eecdc, which has the bug, its set-up failed in 3 of 3
  runs on busy cores ("replica 0 accepts no edit"). The run fails, but it does not reach the check for lost edits.
- F149: weaker by a wait of 3 s. The omitted case is the open F801, which has its own script.

## Leads
- Padding should also keep a running client from returning to the owner's chain (`replace_chain`).
- Replacing most replicas at the same group size, and a former group of 0.3.0, which states no size.
- A relayout while two mirrors still list the former group, and so send no receipts.
- An operator that drops the oldest documents of a genuine chain above 32 KiB.
- A publisher replica that missed the migration and a key rotation.
