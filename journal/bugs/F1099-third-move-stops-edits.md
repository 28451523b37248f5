# F1099: edits stopped when most replicas had moved

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After the third of five moves, and before the mirrors' restart, no mirror sent receipts.
- **Cause:** A mirror [changes its group](../publisher-groups.md) once half of the replicas have left it, and saw only those whose addresses it
  listed.
- **Fix:** Each publisher lists its replicas' addresses in a header, with those that have stated its own description. A mirror counts the ones that
  this publisher also listed in the former group. That is the same condition, observed by a member. Two simpler rules are unsafe: a silent replica may
  still be part of the former majority, and a description that survives a move would also fit the replaced processes (F761).
- **Cost:** One header in head replies, and a poll every 0.5 s of each replica that has not yet stated the description. Both sides need release 0.4.1.
  Mirrors must still restart before the last replica that they list moves.
- **Test:** `edits_continue_after_most_replicas_have_moved_and_no_mirror_has_restarted` in `moves.rs`,
  `replicas_that_the_mirror_cannot_reach_count_once_a_member_has_seen_them_leave` in `publisher_group.rs`.
