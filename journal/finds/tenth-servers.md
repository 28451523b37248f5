# A model tester's report on 819fb7b3, 7af4dd35, 1b3b3b56 and d6473169

Release builds of 819fb7b3. In the new scripts, the honest nodes have a data limit of 2 GiB.

## F721: nodes adopt a root chain whose first document is an operator's own

- **Promises:** B5, C13, O12. The fixes of F462 and F602 are incomplete.
- **Steps:** The nodes have a deployment file with serial 2, as after the runbook's replacement of an operator or move of a mirror.
  The owner rotates the signing key. One operator gets serial 3 first, which the script arranges with a brief partition. It offers
  every node a self-signed serial 1 with its own key and 33 KB of padding, the genuine serial 2 with its first signature replaced,
  and the genuine serial 3. It needs none of the owner's keys.
- **Result:** Once the old key's versions have expired, a reader with the first `client.toml` gets `outdated_config`. Restarting every
  honest node and repeating `owner publish`, which exits with 0, do not help. The owner's `tpir status` exits with 0, and the newest
  `client.toml` works.
- **Cause:** `may_be_trimmed` trusts any self-signed first document of any size, and a document's first signature is no part of its
  signed bytes. `starts_at(configured)` skips both documents. `remove_padding` keeps them, since their serials rise.
- **Suggested fix:** Replace the offered documents up to the node's own serial with the rotations that the node already holds.
- **Frequency:** 3 of 3. The control, which passes the chain on unchanged, passes. 0.3.0 has it too (1 of 1).
- **Script:** `storage/foreign_first_document_excludes_readers.py`

## F722: a new reader refuses as overloaded beside seven idle replicas

- **Promises:** B5, C13.
- **Steps:** Each operator has two replicas. One is stopped behind a listener that accepts and resets connections, as a TCP proxy
  without its backend does. The other is ready and idle.
- **Cause:** Since 819fb7b3, `record_failed_round` allows one round if five operators reset a handshake. One new reader in 32 picks
  five such endpoints, and tries neither their second endpoints nor the other two operators. F83's journal says that such a proxy
  looks overloaded, but this case caused no refusal before.
- **Frequency:** 18 and 20 of 600 lookups. The control with closed ports, and readers of 685eecdc and 0.3.0: 0 of 600 each.
- **Script:** `faults/reset_replicas_refuse_new_readers.py`

## F723: waiting for another shard makes an idle scan server shed

- **Promises:** B5, C13.
- **Steps:** Two shards, two operators down, 400 lookups a second on 2,000 small records. One operator's shard 1 replies to its
  shard 0 with a constant delay of 0.6 s.
- **Cause:** Since 819fb7b3, the age of the queries in progress is a delay of the controller. `AdmittedQuery` also covers the wait
  for forwarded parts, which shedding does not shorten.
- **Suggested fix:** Measure the age around `LocalShard::compute_part` only.
- **Frequency:** 589 and 531 of about 8,000 lookups refused as `overloaded`. The control and 685eecdc: none. 0.3.0 was not run.
  A delay of 0.3 s, or 0.35 s at 1,500 a second, caused none.
- **Variant:** With `--pause`, two stalls of 2 s caused 631 refusals, and 805 in a draft of the script; 685eecdc had none. B5 allows
  refusals during the stall itself, when most occurred. A second replica, or a single shard, prevented them.
- **Script:** `servers/slow_shard_causes_shedding.py`

## Tried without a find

- 7af4dd35: a 60 MB table copied by every node and exported; an import of 8,000 records; scan servers' loads and an export of a 20 MB
  table at 12 Mbit/s with a delay of 150 ms; one client at 1,500 lookups a second for 40 s, with 330 edits. `tpir bench` checked
  62,806 answers, with no violation or refusal. No frame flood was sent.
- d6473169: 12 immediate restarts after SIGKILL of each role, and K33's script.
- 1b3b3b56: the scripts of F602 and F646, and that of the interrupted revocation.

## Leads

- A scan server that is stopped for 90 of every 100 ms caused 15 `overloaded` refusals (one run, no comparison).
- F722 with two liars and three honest operators that each have one resetting replica; F722 in Node.js.
- With no genuine chain among the nodes, whether the owner's next document repairs F721.
- A start while a predecessor that got SIGTERM has closed its listeners but still holds its directory lock.
- Connections that last hours; real overload at production size.
