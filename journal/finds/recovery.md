# Finds at 338c9c1: recovery procedures

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

## 1. A replica that is recreated with the leader's `replica_index` erases acknowledged edits
- Kind: loss. Promises: B3, B9, R1, R3, C8. New. Script: `duplicate_replica_index_loses_edits.py`.
- Steps: five replicas, two editors. Recreate one follower with `node create publisher --replica` set to the leader's index (a typo, or a
  copied node directory). Restart it when it exits, as the systemd unit does. No other fault.
- Expected: the replica is refused. Got: it logs `leading the Raft group` in the real leader's term, usually exits ("appended entry ...; expected
  index ..."), and on some starts first signs an epoch. All seven mirrors and the other replicas move their tables to `superseded-N/`. 4 to 13 acknowledged
  edits are absent from lookups and the export; later edits succeed. With a follower's index it is ready, `tpir status` counts it as a spare, and after a
  failover two processes lead in one term (seen with three replicas).
- Repeats: the final script (up to 8 recreations) 3 of 3; a single recreation 2 of 4. Control (its own index): 0 of 641 lost.
- Cause: Raft RPCs name no target (crates/owner/publisher/src/raft/routes.rs:83), and `validate` (config.rs:122) only checks the index's range. The
  replica takes the leader's committed vote for its own, and commits with the same leader id. It signs head + 100 while the real leader acknowledges
  head + 1, head + 2, ... `Store::install` (crates/core/store/src/store.rs:277) takes the higher number although it lacks an acknowledged version.
- Fix: put sender and target index into every RPC (also `/v1/raft/floor`), and refuse a mismatch; at start, check with a nonce that
  `publishers[replica_index]` is this process. Second line: a mirror should not supersede an acknowledged version without a signed override.

## 2. After `table recover --accept-loss-after`, abandoned history hides real edits, and a stale conditional write succeeds
- Kind: wrong, loss. Promises: E6, E7, E18, O10, O11. New; same root as operations 2 and storage 8, but here the backup is of the same table and is
  installed exactly as the runbook says, so a check of the table id does not fix it. Script: `abandoned_timeline_history.py`.
- Steps: back up history.redb; lose every publisher disk and enough mirrors that the override abandons five edits; put the backup into one replica;
  recover. That replica is down for the next 52 edits (more than the Raft log keeps), returns, is ready, and later leads.
- Expected: the real edits, or a gap. Got: `tpir history dose` lists the five abandoned versions, omits the real correction, and has no gap. A put with
  `if_unedited_since` from before the correction gets 200 and overwrites it.
- Repeats: 3 of 3. Control (backup taken before the abandoned edits): the history is right, and the put gets 412.
- Cause: a batch is identified by request numbers alone, which a recovery uses again. `insert_batch` (history/store.rs:138) replaces an abandoned batch
  only if the real one arrives; `list_gaps` (history/reader.rs:135) sees no gap, so backfill never asks.
- Fix: store the manifest's `requests_hash` before and after each batch, and treat a batch that does not chain to the head as a gap.

## 3. Retiring the signing key while a relayout's switch is in the Raft log stops all edits and lookups; restarts do not help
- Kind: hang, refusal. Promises: O12, R4, B5. New. Script: `retirement_discards_committed_draft.py`.
- Steps: the publishers stop (step 1 of "If versions were forged") after the leader has logged a switch and before any replica has applied it. Follow steps 2 to 4.
  The interval is one commit long (longer if the replicas have just lost their majority); the script widens it with signals.
- Expected: lookups resume at step 4. Got: every replica waits for ever ("no replica or mirror has delivered the version that this replica needs"), also after
  a restart of all. No version gets the new key, so every lookup is refused with `no_common_version`.
- Repeats: 3 of 3. Controls: the same stop without the retirement completes the switch; the retirement without a logged switch works (3 of 3).
- Cause: `load_draft` (crates/core/store/src/shared.rs) deletes a draft with a retired key's signature on every replica. `append_version`
  (crates/owner/publisher/src/raft/state_machine.rs) then waits, on `LayoutRequired`, for a snapshot that nobody can produce.
- Fix: keep a stored draft whose hash a logged proposal needs (the proposal authenticates it), or skip a switch that no replica can apply.

## 4. A floor file that is a symbolic link is replaced, and versions go backwards
- Kind: backward. Promises: B4, C11. New. Script: `symlinked_floor_file.py`.
- Steps: two client.toml files share one floor, one through a link. Mirrors 6 and 7 lag by one version; `tpir get` through the link; scan servers 1 and 2 crash;
  `tpir get` through the target. Expected: version 3 or a refusal. Got: version 3, then version 2. The link is now a regular file.
- Repeats: 3 of 3. Control (both name the target): refused.
- Cause: `replace_content` (crates/client/client/src/native/floor_file.rs:101) renames over the configured path; `.lock` and `.roots` are also named after it.
- Fix: resolve links (also dangling ones) once, when the client is created.

## 5. (minor) `tpir cluster down` from another PID namespace kills unrelated processes
- Kind: security. Promise: O3. New. Script: `cluster_down_signals_foreign_pid.py` (needs root; runs in its own namespace).
- Steps: `cluster up --detach` in a container with a shared directory; `cluster down` outside. Got: 17 unrelated processes are killed; no node stops; exit 2.
- Repeats: 2 of 2. Control (merely stale pid files, with `status`, `up` and `down`): nothing is signalled.
- Cause: `find_pid` (crates/deploy/src/local/process.rs) trusts the number whenever the file is locked.
- Fix: check that `/proc/PID/fd/0` is the pid file, or get the holder's pid from `F_GETLK`.

## 6. Step 1 of "If versions were forged" itself makes the forgery permanent, and the restore of step 5 is refused
- Kind: wrong, security. Promise: O12. K7 on real processes, with a new trigger: the procedure. Script: `forgery_procedure_adopts_forgery.py`.
- Steps: a copy of the deployment signs forged versions; operator 7 serves them; all mirrors take them; no publisher has. Follow the runbook, stopping the five
  replicas 1 s apart with the leader first (it names no order).
- Expected: the genuine table. Got: SIGTERM hands over leadership, the successor adopts the forgery and signs an epoch on it, `find-manifest` names that, and the new
  key continues it. Lookups return the forged "500 mg"; the thief's credential is listed. Step 5's `import --keep-edits-after` exits 2 because the adoption left a history
  gap; only `--overwrite-corrections` remains, which discards every genuine edit since the export.
- Repeats: 2 of 2, and once with a plain leader restart. Control (leader last): the genuine table. Without a failover the procedure also worked for a forgery below
  the retirement version, and for one that forks before acknowledged edits (none lost).
- Cause: `compare_with_mirrors` (crates/owner/publisher/src/leader/mirror_comparison.rs) pulls any newer signed version, even after a live failover with a complete Raft log.
- Fix: with a complete log and a complete mark, never adopt without the owner's override. Let `find-manifest` report the last version from the Raft log before an adoption.

## Known bugs on real processes
- K10 (`known_k10_mirrors_upgraded_first.py`; loss; R2, R3, C8): 0.2.0 publishers, 0.3.0 mirrors. File copies (marks included) of all publishers and three mirrors are restored while the two
  other holders are down. An acknowledged edit is lost for good, and version 204 gets two contents. 3 of 3. Safe with upgraded publishers (control), with the publishers' marks
  left in place, and with no publisher running (refusals only).
- K8: of 398 searches, none was below a result that returned before it began (one client, or two that share a floor file). 41 pairs of one client had a lookup return a
  higher version during the search, as protocol.md documents.
- K14 did not show: a removed operator got no query from Python or Node.js clients that were new, idle, or had connections to it pending when they stored the document.
  Requests queued behind an open connection's stream limit, and browsers, were not tried.

## Addenda
- Find 3: deleting every `raft.redb` ends the hang (1 of 1); the runbook does not mention that for this case.
- Markup: the page (Chromium) kept HTML and 13 kinds of script or relative links as text in values, JSON, titles, keys, `--title` and translations. `history` escapes everything.
  `search` replaces control characters, but prints U+2028, U+2029 and U+202E unchanged.
- Two 200 s runs with kills and pauses (134 faults), 41 relayouts and 31 key rotations with retirement: 2,459 edits, 4,189 lookups, no violation, refusal or history gap.
