# Finds in the core, at 685eecdc

By an independent model tester, on the unchanged programs with default options. Every `tpir` process had an `RLIMIT_DATA` of 1.5 GiB,
or 3 GiB in the memory probes and one load run. "Fix" is a suggestion. No run lost an edit, gave a wrong byte or went backwards.

## F601. Two impaired replicas of five transfer leadership to each other, and edits stop
- Kind: hang of all edits, from one network fault. Promises: R4, R5. A gap in the fix of F109.
- Steps: replicas 3 and 4 share a site with an MTU of 9,000, and one of them leads. The path to replicas 0 to 2 drops packets of over
  4,000 bytes. Those three reach each other and all mirrors. Put a record of about 10 KB after compression.
- Got: no edit in 150 s, and then none of 4 bytes either. Replicas 3 and 4 exchange leadership every 10 s. `tpir status` exits with 4.
  Killing both ends it.
- Repeats: 3 of 3. Control (only the leader's packets are dropped): one transfer and 11 s, 2 of 2.
- Limit: the TLS handshake must pass. With a threshold of 1,400 or 1,500 bytes, edits resumed after one transfer. An earlier filter,
  by the socket's group, let some runs recover after 11 to 141 s. It probably missed the retransmissions of closed sockets.
- Cause: `find_successor` takes the ready replica with the highest (version, index). Readiness does not show whether that replica's
  entries arrive, and a transfer ignores `defer_campaigns`.
- Fix: rotate or randomize the successor, or exclude a replica that has recently handed over for this reason.
- Release 0.3.0: edits stop too, without any transfer (F109; one run).
- Script: `storage/impaired_replicas_exchange_leadership.py` (root, nft; 190 s).

## F602. One operator makes honest nodes store and serve a root chain with 64 KB of padding
- Kind: wrong status, and refusals on slow links. Promises: O17 (the runbook's ROOT column), L1, C13. A gap beside F462.
- Steps: the owner rotates the signing key and publishes. One operator gets the document first; the script delays the owner's packets to the
  others. That operator appends an unsigned document with an old serial, and offers the chain at every `/v1/root`. It needs no key.
- Got: honest nodes keep that chain, also after restarts and a second `owner publish`, which exits with 0. `tpir status` shows root 1 for
  nodes that hold 2. A reader with the earlier `client.toml` downloads 292 to 357 KB for a lookup instead of 33 KB. At 200 kbit/s, in one
  separate run, two of three lookups timed out and one took 22 s; the control took 1.6 s.
- Repeats: 5 of 5. Control (the same offer without padding): 3 of 3 pass. The race without a delay was not measured.
- Cause: `verify_successor` skips documents that are not newer, unverified. `adopt_update` stores the chain as received, and ignores the
  owner's copy with the same serial. `get_claimed_serial` reads the last document.
- From reading: `OperatorChains::record_chain` then ignores the honest chains, which disables K13's defence and makes every head request
  fetch the chain again. The probe would not follow a replaced operator.
- Fix: store and serve only the documents that were verified, or reject a chain whose serials do not rise.
- Release 0.3.0 has it too (one run).
- Script: `storage/padded_root_chain_is_stored.py` (root, nft; 20 s).

## The fixes, on the real programs

| Bug | Verdict | Tried |
|---|---|---|
| F401 | Held | Its script. Eight runs with five replicas: the leader, or it and a follower, paused while the rest were emptied or restored. |
| F461 | Held | Its script. 19,900 silent sockets against default settings (14,744 slots by the file limit), with five operators: refused at 0.7 s, answered from 2.2 s. |
| F462 | Held, but see F602 | A shortened chain was refused, also with padding before or after it. A complete chain with padding was accepted. |
| F464 | Held | Three changes during a hung fsync all applied, and the last survived a restart. |
| F465 | Held | Failed and hung writes on mirrors and publishers. As its journal says, a second revocation does not apply while the first write hangs. |
| F466 | The slow exit was only read | Six ordinary runs of `cluster down`, three right after SIGKILL, passed. |
| F521 | Held | Its script. The random runs also hung reads. |
| F191 | Held | 64 unread exports; after a revocation or a new token they ended, and listings worked. |
| F192 | Held | An import during a `--row-bytes` relayout, with a failover: both exited with 0. |
| F361 | Held | Only its script, once: 5,000 lookups. |

## What held
`load-scripts/random_group_load.py` (it runs from `storage/`) records edits with preconditions and replays, reads, exports, lookups and the
history, beside relayouts, reservations and revocations. It checks B2 to B5, B9, E1 to E4, E6, E7, E17, E18, E24 and R4. Searches were checked
only for refusals. Privacy and capacity were not checked, and no operator lied.
- Five runs of 300 to 420 s, four with five replicas: kills, pauses, full, one-way and partial partitions, hung, slow and failing file operations,
  and emptied, restored or truncated disks. One had two shards, and one 63 rounds of restarts with a replica and two mirrors dead.
  11,501 edits, 14,085 reads, 444 exports and 11,437 lookups showed no violation or refusal.
- Five runs without faults, with requests of up to 3,000 operations: no wrong result. One publisher exited; see the first lead.

## Leads
- A publisher panicked once in `compression.rs` under large requests and relayouts. Its log was not kept, and two repeats passed. It was probably
  a failed allocation in zstd at the limit of 1.5 GiB: a repeat's leader reached 1.4 GB of data segment, at 0.8 GB resident.
- 64 exports of compressible 1 MB values took the leader to 2.5 GiB resident, and 300 slow readers of one key's history to 1.8 GiB. Neither aborted at 3 GiB.
- Replaced relayouts keep running, since only reads of rows check the cancellation. Ten dry runs a second with different widths took 65 threads
  and 816 MiB on a table of 80 MB. Not run at size.
- From reading: an ordinary restart replaces a lagging replica's Raft log with a checkpoint. If the only replica that has applied that version
  then dies before a mirror has it, a connected majority may lack it.
- From reading: `was_recently_valid` renews a token's time before it verifies it, so quickly cancelled requests might keep a revoked credential's streams open (F191).
