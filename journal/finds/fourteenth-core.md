# Publisher groups, root chains and retries

By an independent model tester, on commit 5afebc6 with default options and busy, shared cores. It covers 96bc01d, 3c5368f, 3ee2815 and
12aecdf. Causes come from logs and the code. "Fix" is a suggestion. No run lost an edit.

## F914. One crash during the move of a replica stops edits
R4, O10. `storage/crash_during_move_stops_edits.py`. As in the runbook, replica 2 of three restarts at a new address, then the mirrors and
replica 0. Replica 1 crashes before its turn. Two replicas run and reach each other, but have no leader until replica 1 is back.
- No edit for 45 s, 4 of 4. The control, in which replica 1 crashes after its restart, passes 2 of 2. Release 0.3.0 continues at once, 2 of 2.
- Cause: a replica gives its vote bound only to a sender that it can call back. Replica 1 calls the old address, and replica 2 needs both replies.
  This is older than the four commits. The runbook says that the moved replica is not ready, but not that the group then tolerates no fault.
- Fix: answer without the call back if the two replicas state different `publishers`. F911 must be fixed too, or the mirrors refuse the new leader.
- It needs one crash, or one failed restart, during a move.

## F911. (minor) Mirrors refuse a running majority while a replica moves
R4, O10. The same script with `--alias`. Replica 2 is also reachable at its old address, and the mirrors restart before it, against the
runbook's order. After the crash replica 0 leads, and all seven mirrors refuse it receipts until replica 1 is back. Their warning advises a restart
with the new `publishers`, which they already have.
- No edit for 45 s, 2 of 2. The control and release 0.3.0 pass, once each. With the runbook's order, it passes 2 of 2.
- Cause: `Membership::is_dissolved` counts only recorded addresses. The moved replica has left, but replies at an address that is not recorded.
- Fix: let a replica state its index, so that a new address with a recorded index counts as a member that has left. Its safety needs checking.

## F912. (minor) An upgraded mirror is not ready while its mark's volume is full
R6, O7. `storage/full_mark_volume_stops_upgraded_mirror.py`. A mirror of 0.3.0 works with no free block beside its high-water mark. After the
upgrade it runs, but is not ready until the volume has room. It logs `cannot pull from a source` with the disk error, and does not name the file.
- 2 of 2. The control, with the file created before the volume fills, and release 0.3.0 pass, once each.
- Cause: `Follower::poll_source` drops every publisher's reply if `.publishers` cannot be written. From reading, a change of the group has
  the same effect on a running mirror's receipts.
- Fix: exit with the file's path, as for other failed writes, or reserve the file's space and overwrite it in place.

## F913. (minor) New readers are still refused beside idle replicas, from five endpoints for each operator
B5, C13. `faults/two_reset_rounds_refuse_new_readers.py --five-replicas`. Five operators have one idle replica of five, and all other
endpoints reset handshakes. 8, 3 and 9 of 200 lookups are refused as `overloaded`. With six replicas and seven live operators: 7 of 200.
- With four replicas, and in the control, none of 200. A reader of 0.3.0 is worse: 34 of 200 are refused as `unavailable`.
- Cause: `RESET_FAILOVER_COUNT` allows three further rounds. The protocol page states that limit, but C13 has none.
- Fix: state it among the known limits, or continue with further endpoints after a backoff.

## The changed scripts
None is less strict. F149's script lost a wait, F761's gained a case, and F765's changed only in its description. F765's verdict counted
only `overloaded`, so it passed a reader that refused 34 lookups as `unavailable`. It now counts both, and both fixed cases still pass.

## Tried without a find
- `storage/random_group_changes.py`, seeds 1 to 3: 13 moves and 10 changes of size between one and five replicas, with kills, empty disks,
  deleted `.publishers` files and removed replicas that keep running. All 1,160 acknowledged edits were in the final exports, and each
  editor's versions rose. An edit succeeded within 0.6 s of each procedure's end. It checks no lookups, and has no partitions.
- The scripts of F149, F761 (both), F762, F763 (`--shrink`), F764, F765 (both), F801 and F823 pass, once each.
- 3ee2815 was only read, apart from those scripts.

## Leads
- From reading: if a root key is ever used again, `find_current_key` finds no current key in two stored records, which is an error.
  `rotate-root-key` always creates a new key.
- From reading: two groups with the same `publishers`, such as old and new hosts behind the same DNS names, both get receipts.
- From reading: a vacancy in a mirror's record admits another group of the same size, if the mirror lists the addresses of both.
- From reading: after two moves in a group of three, a mirror that has restarted for neither refuses the remaining replica.
- A replica replies only after it has verified its table. At full size, the pause at each restart of a move may far exceed "a few seconds".
- After a reduction from five replicas to three, release 0.3.0 accepts no edit until all three have started. This commit was not tried.
