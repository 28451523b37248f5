# Where the manual promises less than the requirements

A model listed 25 such limits (N1 to N25) and 14 contradictions (N26 to N39) in the manual of release 0.3.0. This is what became of them.
[bugs.toml](../reproductions/bugs.toml) has the state of each bug.

| Ids | Limit | Outcome |
|---|---|---|
| N1, N2 | Privacy rests on TLS, a random generator, separate operators and the owner's code | Assumptions of any such scheme |
| N3 | Operators see who asks and when; the table is public | Outside the requirement, which hides the record |
| N4 | Timing on the reader's device | F76; K12 remains |
| N5 | Unchecked working memory; connections to any address; no audit | K16; K15 remains; a stated miss |
| N6 | Stolen keys | F95, F247; K7 and K13 remain |
| N7 to N9 | Rollbacks block by block, and lost disks | Narrowed; K3 and K5 remain. An import still spans versions, each of which is exact |
| N10 | Stale answers and searches | F50, F102; K4 and K6 remain |
| N11 | Bounded idempotency keys and history; imports over one's own corrections | F4; K11 and the stated bounds remain |
| N12 | Gaps in the fault tests | K41. The replication model still has one Raft node |
| N13 | A client without its floor is a new client | K2, K8 |
| N14 to N17 | Conditions of availability | K21, K28; K26, K27, K29 and K37 remain |
| N18 | Floods and false reports | K17 remains. No defence against floods: a stated miss |
| N19 | Seeds 101 and 120; lookups stop during a migration | K18, K19; a stated miss |
| N20 | Edits need a majority and five mirrors | The price of durability; K35 |
| N21 to N23 | Latency at the peak, and under overload | Stated misses; K23 to K25 |
| N24 | A normal lookup asks five operators | The design. It falls back to all seven |
| N25 | Untested platforms | Stated misses; K30, K38. Debian 12's package index here had no Swift compiler |

| Ids | Contradiction | Resolved in |
|---|---|---|
| N26 | Two liars can time out a client | The product (K21), and the sentence |
| N27 | A search can return a lower version | The product (K8) |
| N34 | A restored backup is called safe | The product (K5) |
| N36 | Shed connections are `unavailable` | The product (K38), and the sentence for browsers |
| N28 to N33, N35, N37 to N39 | Cancelled requests, resends, version steps, disk space, an import's delay, `--delete-missing-titles`, the backlog, the deadline, a figure, plaintext links, exit codes, preconditions | The sentences |
