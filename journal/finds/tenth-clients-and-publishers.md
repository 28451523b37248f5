# Clients and publishers, after the fixes of F520, F601, F621 and F645

By an independent model tester, on commit 4e648df2 with default options. Causes come from reading the code. "Fix" is a suggestion.

## F681. A restart makes a reader forget a stored rotation, and it returns a forged record
C7, O12, L3. `servers/restart_forgets_stored_rotation.py`. As in F621, five liars hold the former root key and the retired signing key.
The reader has stored the owner's rotation and retirement (serial 4), and returned a version of the new key. Each later `tpir get`
prints "Take 500 mg" instead of "Take 5 mg", and exits with 0.
- One process: it first hears rival 2, which retires the owner's new signing key, then rival 9, which omits that key, then the owner's 4.
  A restart imports 2, rejects 4 and ends at 9. 2 of 2 runs. The reader of 0.3.0 never moves to the owner's chain.
- `--shared-floor`, with only the owner's commands: the owner's 4 is stored first. A process of the same floor, paused since before the
  rotation, then stores a rival rotation with serial 2, which wins at every later start. 2 of 2 runs; the reader of 0.3.0 has it too.
- Control (no serial 2): refused as outdated, one run each.
- Cause: `import_root_records` replays by serial, which the thief chooses, and silently drops a record that conflicts.
  `keeps_restrictions_of` is not transitive, since a document may omit a retired delegation.
- Fix: require retired delegations to stay. Refuse if valid stored records conflict, or apply the restrictions of all of them.

## F682. A group that gets no receipts exports a table without acknowledged edits
E4. `storage/excluded_group_exports_stale_table.py`. In F645's situation, with no further fault, `tpir export` from the new group exits
with 0 at version 105 after the former group has acknowledged 106 to 108. 8 of 10 exports in each of 3 runs; control 0 of 10, twice.
The session restarts every 5 s, which bounds the staleness. Cause: `run_session` begins the session before the epoch's receipts, and an
export does not wait for the mirrors. It needs the runbook's new steps omitted. Release 0.3.0 was not run.

## F683. An epoch that was logged before a crash supersedes the other group's acknowledged edits
B3, O10. `storage/late_epoch_supersedes_other_group.py`. In F645's situation, the former group is cut off for 8 s. The new group gets
receipts, logs epoch 205 on version 105, and crashes; a blocked write fixes that moment. The former group then acknowledges 106 to 110,
and is stopped. The new replica restarts and signs 205. All five edits are verified absent at 306. 4 of 4; control (no partition) 0 of 2.
Cause: the exclusion lapses in both directions, and a logged epoch is signed without current receipts. It needs the runbook's new steps
omitted. F645's journal admits that the rule depends on timing, but the changelog says without a condition that edits are no longer lost.
Fix: a mirror that has sent receipts to a new size durably stops sending them to the former group. Release 0.3.0 was not run.

If the former group changes its leader meanwhile, the new group accepts no edit (10 of 10). In the two runs whose logs were read, the last
edit survived, and the replica logged "edits wait for the owner", with advice about a rollback or a stolen key.

## The changes
| Change | Verdict | Tried |
|---|---|---|
| F621 | Broke: F681 | Its own script passes |
| cbe9b49a, cf5ca966 | Held; privacy was only read | Six 60 s runs of Python or Node.js readers, 4,560 lookups and searches at 8.3 edits/s, with shared floors, fsyncs of up to 400 ms, delayed links, two paused operators or relayouts. None was refused or out of order. The checker allows 0.3 s for delivery and compares no values |
| F520 | Held | All drafts damaged; of five replicas, the only intact holder down or hung, and back after the epoch. Then history, a restore's dry run, a relayout and a restart |
| F601 | Held | Its script, and four sets of broken links with up to two dead replicas. Edits resumed in 2 to 22 s |
| F645 | Broke: F682, F683 | No loss if both groups start together, or all mirrors restart |

## Leads
- A leader of the former group chose the new group's replica 0 as its successor (seen once).
- From reading: a former group of release 0.3.0 states no size, so the mirrors' rule does not apply to it.
- A running client apparently does not read the root records that another process stores later.
- Not tried: browsers, traffic analysis of the kept version, lying operators beside the floor's queue, and F520 at size or with `table recover`.
