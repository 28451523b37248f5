# Review of the tests that changed after release 0.3.0

A model developer who had written none of these changes read each change to an existing test, harness step, planted bug and script since
338c9c1. The reproduction scripts were compared with the testers' originals, apart from format and type annotations. The rule: a test stays as
strict, and where a safe rule makes edits wait for the owner, only the owner's documented step may be added.

## Weaker, and restored

| Test | What was weaker | Now |
|---|---|---|
| Harness, `delete_marks_on_request` | After the rollback of even one publisher, it deleted all three marks on request. That would hide a group with an intact majority that waits for the owner | Only if a majority is damaged, and only the rolled-back replicas' marks |
| `page-navigation.test.ts` | "020 7946 0123 to book" had been reworded, because it had lost its link | The text and the link are back |
| `scan.rs`, widened rows | The value had shrunk from 15,000 to 8,000 bytes | 15,000 again. The table starts with rows of 8,000 instead of 6,000 bytes, since growth no longer widens a chosen width (F19) |
| Planted `acknowledge-before-fsync` (T5) | It was missed: the mirrors' stored acknowledgments made the leader wait, so no edit was audited | It also drops those. The harness reports 10 lost edits |
| Planted `obey-two-advisers`, `refuse-after-one-head-round`, `revert-later-edits` | They no longer applied | Moved to the new code |

## Changed with the behaviour, and accepted

| Test | Change | Reason |
|---|---|---|
| `known_k5_*`, `replica_returns_after_restore`, `intact_replica_after_group_restore` | The missing replicas, or empty replacements, are started | The runbook's step for K5. Same verdict |
| `known_k10_*` | Mirrors are upgraded one at a time | The runbook's order. The verdict now also fails on a refusal |
| `raft_log_of_another_table`, `group_shrink_under_edits_loses_history`, `undo_of_revert_republishes_earlier_run`, `rebuilt_deployment_loses_corrections`, `as_before_undoes_other_editors_edit` | They take the step that the new error or the runbook names | Same verdict |
| `lagging_replica_copies_forgery` | The rate limit ends after the retirement | That is no step of the owner's. It follows the trigger, and only shortens eight copies of the table. Same verdict |
| `transient_read_errors_delete_history` | Replicas restart after 1 s instead of 3 s | The tester showed the bug with both |
| `corrections.rs`, `verdict.rs` | An import keeps more later edits | F3, F4 |
| `runbook.rs`, `root.rs` | Four operators confirm a replacement; three still do not | K28 |
| `a_recovery_replaces_the_batches_of_superseded_versions` | Deleted | It asserted the rule behind F94. `timeline_tests.rs` replaces it |
| Harness, `run_revert` | The import has an id of the default form | After F10, a custom id needs a confirmation behind any earlier gap |
| `generated-guides.ts` | It no longer generates "1 - 900", or a detached sign after a word, as one value | F38. `page-layout.test.ts` checks their order |
| `page-actions.test.ts` | Three numbers that other digits follow expect no link | They have two readings |
| `table_without_titles_has_no_index` | The public page may have up to 31 bytes | It holds the index's revision |
| `literal_matches.rs` | "5000" need no longer rank "5,000" above "5.000" | Both can mean it. Six rows about thousands were added |
| `load_controller/tests.rs` (T4) | A shed connection gives a round-trip sample too | The server now measures handshakes. The limits are the old, strict ones |
| `a_control_moves_the_bytes_of_browsers_without_a_scan` | The lower bound is divided by the real run's attempts per lookup | The control never retries, so the test was wrong on a busy host. It is the same at one attempt, and looser above |
| `cancelled_queries_exceed_memory_limit` | `--row-bytes` makes the wide rows, instead of a large record | It still shows F57 on release 0.3.0 |
| `node.test.ts` (T11) | The package's limit rose from 220 to 260 KB | The fixes need the room, and no size limit may hold one back |

The other changes only follow renamed calls or add assertions. `edit_model.rs` and `standing.rs` are new since the release, and were rewritten with
the rules of reverts; their rewrite was read only in part. The model that shows the fix of K3 runs only from `scripts/test-large`.

## Limits of the strict forms

- T3: readers keep the decoding deadline, but five misses plus one in 20,000 are excused, because a busy host can preempt the decoder (K26). It was one in 200, until 1.8 million lookups had none.
- T6: the model with four rolled-back hosts is back in `scripts/test-large`. At 0bfc92d it holds in all 12,755,771 states.
- T7: a failed relayout is repeated only if its build had reached 99% by the end of the edits. The exports are compared.
- T11: the package's limit is a recorded new requirement.

## Planted bugs

Ten of the 18 were built and run, at 60 lookups a second on two cores (150 for `obey-two-advisers`), and each was caught with its expected
finding: `accept-old-migration-source` (T14), `acknowledge-before-fsync`, `forget-floor`, `ignore-suspension`, `obey-two-advisers`,
`recover-with-five-mirrors`, `refuse-after-one-head-round`, `revert-later-edits`, `skip-known-answers` and `wait-for-intact-mirrors`. The other eight
patches are unchanged and apply.

A store that never fsyncs its data directory loses all seven mirrors' tables in `torn-writes`, and the real one loses no entry. The schedule still
passes, because the mirrors copy the table again, so that is not among the planted bugs.

## Tests of search and the page without their fixes

Today's tests ran against the sources from before each fix, with assertions that report and continue. F265 to F278, F341
to F345 and F362 to F366 each have at least one case that then fails. The page's ran in Chromium only.

## Second review

Another model developer read the first reviewer's own changes, and every change to an existing test from 8f450ec to ba805ab. In unit tests within source files, it looked only for removed assertions.

| Test | Change | Verdict |
|---|---|---|
| Harness, `delete_marks_on_request` | See above | Stricter |
| Harness, old disks | Nodes are restored at one deadline | As strict; the fault is now the intended one |
| Planted `acknowledge-before-fsync`, `revert-later-edits`, `wait-for-intact-mirrors` | Moved to the new code | The expected findings are unchanged. They were not run again |
| Server runtime, fixture | The load controller no longer sheds delayed handshakes | Accepted. These tests never asserted shedding, but now miss shedding of an idle server; the cluster tests would not |
| `write_timeout.rs` | A budget of 128 instead of 60 MiB | As strict: two further downloads show the release, without an eviction |
| `limits.rs`, two tests | Evictions excuse further downloads | Was weaker: a server that evicts at once passed. An eviction is now excused only once it is due |
| Publisher and mirror tests | Backups of running nodes repeat until no file has changed. Faults wait for complete marks | The same assertions. A fault before a mark is complete is no longer met by chance |
| `search_still_returns_below_a_concurrent_lookup_of_another_process` | Asserts the opposite | K8 is fixed |
| `page-actions.test.ts`, `page-layout.test.ts` | "116 117" has no link, and ragged tabbed tables appear as source | They follow the fixes. The source's text and order are checked |
| `page-interface.test.ts`, `page-navigation.test.ts` | A double tap holds the page's timers | As strict |
| `root.test.ts` | Waits 2 s before its 40 lookups | Accepted: that is the client's interval between heads |
| `corrections.rs`, the expected failures of F195 and K36 | They assert the fixed behaviour | K36's remainder has a new one |
| `new_configuration_overrides_a_rival_chain_from_a_stolen_root_key` | The rival chain also revokes the servers | The old case of K13 now recovers, and has its own test |
| `lookups_do_not_wait_for_searches_while_another_process_overtakes_them` | The processes cannot exchange reservations | The same limit, but no longer for the default set-up, in which lookups now wait for searches (K8) |
| `node.test.ts` (T11) | 270 KB | The fixes need the room |

The second reviewer's own changes are in [intermittent-tests/cluster.md](intermittent-tests/cluster.md). A third model developer read those under `crates/`, and found them as strict or stricter.
That reader also checked the last form of `new_configuration_overrides_a_rival_chain_from_a_stolen_root_key`. It no longer asserts the
refusal's code, which `three_operators_move_no_client_to_their_chain_but_stop_its_shares_under_a_rival_one` now does.

## Third review

The second reviewer read every removed or changed line of an existing test from 685eecdc to 4b0bff97. It ran none of these tests. Changes that only follow a signature are omitted.

| Test | Change | Verdict |
|---|---|---|
| `client_returns_from_a_rival_chain_to_the_one_that_most_operators_hold` | Two of three rivals may now end in `outdated_config` | **Weaker**, and accepted: returning from them gave forged records (F621). K13 lists the lost availability |
| `corrections.rs`, K36's expected failure | Keeps only the deletion | The fixed half has a test of its own |
| `edit_model.rs` | Confirmations by field, and outdated rows | Stricter |
| `ordering.rs`, a lag of most of the timeout | Asserts the opposite, with more liars and lags | Stricter |
| `floor.rs`, `failover.rs`, `search_rules.rs`, the controller's random inputs | Five replies; 5 heads instead of 12; a backslash; one more event | Stricter |
| Publisher, `history/tests.rs` | Sets aside the new field before it compares | As strict; the field is asserted separately |
| `the_group_shrinks_to_one_replica_once_its_raft_log_is_deleted` | A runtime of its own | As strict |
| Replication model | A leader may copy its committed version | More behaviours under the same properties |
| `page-layout.test.ts`, a detached row | Lettered fields instead of the source | Follows F568. Every cell and its column are asserted |
| F624's script | Fails only if the dose is beside the wrong label | Narrower than the tester's, and accepted: that is the harm. Its author saw it fail on the old page |
| `node.test.ts` (T11) | 280 KB | The fixes need the room |
| K23's script | A further mode | The old one is unchanged |
| F472's script | 10% of the CPU time instead of 3% | **Weaker.** 10% is the case first seen, but 3% still fails. That workload is back, as the expected failure of F802 |
| `notation.rs`, attached hyphens | They no longer select a negative title | Narrower, and accepted: that rule caused F701, F702 and F708. The opposite has tests |
| `page-neighbours.test.ts`, a detached row | Its letter may be C to E | Looser. Another column's heading still fails it |

## Fixes that later fixes might have undone

All 290 scripts of fixed bugs ran on release builds of 685eecdc, four at a time on an overloaded host, and 281 passed. Those of K18, K20, K23, K24, F225, F227 and F330
then passed on reserved cores. F226's failed again on four of them with a busy disk, and passed on eight with tmpfs. F149's had met a race, which is [F801](bugs/F801-export-after-early-failover.md).

## Four tests without their fixes

At afa598e, each of these passed, and then failed with only its fix removed.

| Test of | Removed | Failure |
|---|---|---|
| F603 | The lock's guard in the blocking task | The lock is free while the cancelled build runs |
| F714 | The pins' old reading; separately, the list of "ve" | No hit, each time |
| K33 | The wait for free addresses | The start does not wait |
| F811, in `web/test/root.test.ts` | The call of `refreshState`, in the built worker | The lookup ignores the new record |

## The sixteen weak tests

A model developer read T1 to T16 at afa598e, and ran none of them. Each has its strict form, within the [limits above](#limits-of-the-strict-forms),
except for a part of T3. The fault harness and `cluster/load.rs` have default readers, but `tpir bench` still accepts late results in
`cluster/admission.rs`, `cluster/bench.rs`, `cluster/device.rs` and `scripts/check-upgrade`. The three tests would otherwise depend on an idle host,
and the generator of release 0.3.0 lacks `--decoding-deadline`. T13's strict form is `served_readers_address_reaches_no_trace_log_or_metric`, in
which only the scan servers log at `trace` level.

## Eight tests that changed after release 0.3.1

A model developer who had written none of these changes compared each with its earlier form.

| Test | Change | Verdict |
|---|---|---|
| F134's script | It accepted `decoding_timed_out` as success | Weaker: it passed with a mock whose every lookup was refused so. Such a lookup is now repeated, up to ten times, and three must be found. The mock fails it |
| F936's script | The same, and it repeated any refusal of the two first lookups for 60 s | Weaker, and restored in the same way. It also deletes files in place of running 0.3.0, which is accepted: a mock that creates the `.locks` directory still shows the bug |
| F521's script | A reply of 503 from a stalled replica ended the reads | Weaker: a stall at the first read would have skipped the trigger. It now counts only 15 s or more after the first read. The verdict is unchanged |
| `no_request_follows_a_refusal_before_its_capped_retry_after` | A second lookup may ask the other relay, and half of all requests had to be the first relay's | The rule for each relay is right, but a total does not exclude an early request. The second lookup now must send the first relay nothing, and at most one query. The harness's check for each relay is accepted |
| `omega 500` | Expected as approximate | The order and the rival's flag are checked as before. But no case still required "Omega-3 500 mg" to be exact, so `omega-3 500` was added |
| K17's script | HTTP/1.1 in place of HTTP/2 | Stricter: each reply must have status 200. It shows the bug, and its control does not |
| F642's script | All nodes stop for the upgrade, and a refused lookup is repeated for 60 s in place of 30 s | Accepted: nodes of 0.3.0 no longer work beside new ones. The steps and the verdict are the same. It was read, not run, for lack of a build of 0.3.0 |
| The editing model, seed 23 | The exempt record is that before the oldest effective edit of the target, not the oldest standing one | Accepted, by reading. It still exempts one record, the one that `docs/editing.md` calls "already as before", and checks more edits. CI runs only seeds 0 to 7, and neither form checks that the exempt record is counted as unchanged |
