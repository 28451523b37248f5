# Finds of a model tester at c6d5ca60

## F521. Sixteen abandoned reads of a hung history page stop every edit, and the leader stays ready

- **Promises:** R5 (a leader transfers leadership within 15 s if only some files hang), R4.
- **Steps:** on the leader, reads of one old page of `history.redb` block, as on a bad sector. A client asks for that key's
  history 16 times in sequence, each with a timeout of 1 s. After 20 s more, a put of another key gets no version in 40 s, and
  the owner's `tpir editor list` times out. The leader keeps leading, and `/readyz` returns 200.
- **Cause:** since the fix of F406, a blocked task keeps its permit of `api::state::run_blocking` after its client has left.
  Parsing an edit, reading a record and the owner's requests need the same 16 permits. `Member::is_disk_stalled` measures reads
  of the table and the draft, but none of the history. No edit reaches a write that the monitor would track.
- **Frequency:** 4 of 4 runs whose set-up held. In a fifth the page was cached, so the script now restarts the replicas first.
- **Control:** with 15 reads the put is acknowledged, and leadership moves to another replica (3 of 3).
- **Release 0.3.0:** passes with 16 reads (2 of 2), so the fix of F406 caused it.
- **Possible fix:** measure the longest read of the history's file in `is_disk_stalled`.
- **Script:** `storage/hung_history_reads_block_edits.py`.

## Tried without a find

- The scripts of F302 to F306, F321, F24, F31, F55, F56, F58, F62, F94, F96, F402 to F405, F323, F441, F442 and F445 passed once
  each, with `RLIMIT_DATA` at 1.5 GiB for every `tpir` process.
- Sixty relayouts with kills, pauses and truncated tables on one to three publishers and a mirror, each node limited to 1 GiB.
  Half ran with 0.3.0 on one publisher, four mirrors, four scan servers and the commands; only upgraded nodes were damaged.
  3,604 edits, each with a read and a replayed idempotency key, and 475 lookups showed no wrong result or refusal.
- With 0.3.0 on two publishers, 17 more relayouts, 947 edits and 115 lookups had the same result.
- The scripts of F401 (also `--backups`), F406 and F323 `--lost-disk` passed once each.
- F445 with an operator offline, with publishers that run through step 3, and with a mirror or replica that keeps the version of
  the mistaken retirement. No acknowledged edit was lost.
- F304's repeated frames, sent to publishers and mirrors: in 40 s each used 10 to 20 s of CPU and under 130 MiB. Edits took at
  most 80 ms, and a lookup succeeded. This had no control.

## Leads

- Slow, cancelled dry runs of reverts on a large history may hold F521's permits and delay edits without any disk fault.
- Since the fix of F323, a node without a table seems to download a whole draft, which `set_draft` then rejects, and to repeat
  that until its snapshot is installed. The two compete for bandwidth and disk space. This was read, not run.
- F304's frames from a faster sender, against nodes with one or two cores.
- F401 with five replicas.
