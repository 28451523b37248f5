# One scheduler and one delay

## Problem

One backlog estimate drove shedding, forwarding, the clients' weights and the I/O threads' sleep. It came from the wall
time of a pass, which pacing stretched. Pacing ran only with `core_share`, so the fault campaign tested a scheduler that
production did not use, and production kept every core busy at any load. Admission saw only the scan: on separate
hosts, a full network cut the goodput to 61% ([scale-out.md](scale-out.md)).

## Design

| Question | Before | Now |
|---|---|---|
| When does a step run? | At once; or by the process's CPU time, with two thread limits | When its stripe's deadline is due, on every host |
| What does a query cost? | A calibration at start, corrected by long passes only | The time that a pass's steps run or wait for a thread, over its batch |
| What is the load? | Queries times that cost | The same, plus the least time that an answer took to reach its socket |
| Which replica computes a part? | The lowest estimated latency, with jitter and a guess of the other senders | A draw by weight |
| When does a replica forward? | Four conditions | The fraction by which its delay exceeds 1.5 target passes |
| New connections | Always accepted | Shed by the same rule as queries, on the least handshake time |

The pacer, the admission rules and the meters take the time as an argument, and their tests run on simulated time.

**Which connections to shed.** A new connection has no priority. If operators that each admit a third choose
independently, 4.5% of the clients reach five of seven. A hash of the client's address would agree between operators, but
nodes do not keep addresses, and a carrier puts thousands of phones behind one. All operators do share the wall clock, and a
client connects to them at the same moment, so each admits the start of every 250 ms. In the simulation in
`handshake_gate.rs`, at three times the capacity, over 85% of the capacity then goes to clients with five connections.

**Why a minimum.** Phones are slow for their own reasons, and a median could be raised by a client that stalls on purpose.
The price: a network that drops packets instead of queueing them leaves some handshakes fast, and is seen late or never.

## The first version against its predecessor

32-vCPU Zen 3 (AVX2), 200,000 x 1 KB, full queries, three alternated rounds of 3 s, every answer checked. "Before" is the
paced scheduler. Cores are those of all scan servers. Cells list the three rounds.

| Replicas, lookups/s | Scan cores, before | First version | I/O cores, before | First version | p99 ms, before | First version |
|---|---|---|---|---|---|---|
| 1, 20 | 3.9, 3.7, 4.0 | 3.5, 3.6, 3.8 | 0.1 | 0.1 | 30, 30, 32 | 43, 32, 48 |
| 1, 1,000 | 24.8, 24.7, 24.6 | 8.1, 8.0, 8.0 | 1.8, 1.7, 1.8 | 1.1, 1.0, 1.1 | 34, 35, 36 | 96, 87, 90 |
| 1, 3,000 | 24.0, 23.7, 24.0 | 15.5, 14.5, 14.9 | 2.2, 2.3, 2.2 | 2.4, 2.2, 2.2 | 60, 52, 60 | 117, 118, 118 |
| 1, 4,500 | 24.2, 24.2, 24.6 | 22.6, 21.4, 22.2 | 2.3, 2.4, 2.4 | 3.3, 3.1, 3.2 | 134, 96, 140 | 211, 174, 171 |
| 4, 20 | 4.4, 3.5, 4.1 | 3.7, 4.0, 4.6 | 0.3 | 0.3 | 34, 32, 33 | 68, 76, 72 |
| 4, 3,000 | 23.0, 22.9, 22.7 | 25.5, 24.8, 25.2 | 2.1, 2.0, 2.0 | 3.5, 2.8, 3.1 | 215, 190, 206 | 290, 179, 202 |
| 4, 4,500 | 26.0, 24.4, 25.3 | 24.6, 25.0, 25.0 | 2.7, 2.3, 2.5 | 4.4, 4.3, 4.3 | 501, 266, 313 | shed, 731, 541 |
| 4, 1,500 cold | 15.6, 16.9, 16.2 | 16.1, 15.9, 16.4 | 5.6, 5.4, 5.5 | 7.4, 7.1, 7.1 | 452, 219, 238 | 1,431, 1,202, 727 |

CPU use now follows the load, at the price of about 60 ms at moderate load. But the first version was clearly worse on
a saturated shared host, and at idle. It had no sleep in the I/O threads, one pass of idle credit, and no limit on its
share of the cores below 80 ms passes.

## Variants on the saturated host

Quorum queries, four replicas, the same table and host type. The host withheld 4 to 12% of the CPU time, most in the third
round, so only large differences count. Cells are p99 in ms.

| Poll interval; target pass; threads | I/O cores at 7,000/s | 7,000/s | 9,500/s | 2,000/s cold |
|---|---|---|---|---|
| None; 80 ms; 4 | 5.1, 5.6, 4.8 | shed, 1,532, 593 | shed | 1,871, 223, 2,226 |
| 4 ms; 80 ms; 4 | 4.2, 4.2, 4.1 | 738, 522, shed | shed | 733, 1,163, 3,159 |
| 10 ms; 80 ms; 4 | 3.6, 3.2, 4.0 | 601, 506, shed | shed | 2,132, 1,940, 3,959 |
| 10 ms; 80 ms; 2 | 3.3, 2.9, 3.5 | 413, 220, 622 | shed | 844, 628, 1,855 |
| 10 ms; 80 ms; 1 | 3.4, 3.3, 3.3 | 376, 407, 417 | shed | 481, 442, 1,299 |
| 10 ms; 140 ms; 4 | 2.6, 2.7, 3.5 | 209, 300, 1,515 | 1,118, 230, shed | 390, 407, 1,007 |

So the sleep came back, as a constant 8 ms that no estimate drives. A server with `core_share` lets its pass grow to
160 ms before its scan takes more than half of that share. A dedicated host keeps 80 ms, because a resent mask costs a
second pass. The idle credit is now four passes.

## On separate hosts

[docs/performance.md](../docs/performance.md#separate-hosts) has the results. The runs took 378 core-hours. The generators
read the table's listing from a cached file, since each listing took 20 s. The poll interval was 8 ms; at 2 ms in servers and
generators, 32 cores gave a p99 of 226 ms at 5,000/s and 692 at 8,000/s, against 272 and 637. One of those hosts lost 40% of its
CPU time to other tenants and was replaced between the two runs.

`tpir plan --network-per-core 60`, on three hosts before the runs, in cores per operator at 15,000/s:

| Table | No fault | Two down | Two liars |
|---|---|---|---|
| Text | 25 to 26 | 31 to 34 | 53 to 56 |
| Random | 51 to 56 | 68 to 76 | 125 to 139 |

At 32 cores and 15,000/s, the goodput was 8,100/s and the bytes per lookup doubled. A run with two liars at 96 cores and
15,000/s has no result, because a generator ran out of file descriptors.

**The redesign fixed only overload of the scan.** The other two kinds still collapse:

- *A full link.* The write delay apparently stayed low: most lookups timed out instead of being refused. `TCP_NOTSENT_LOWAT`
  bounds only unsent bytes, and a deep queue in front of the link holds sent ones. The next thing to try is the time to an
  acknowledgment, as `TCP_INFO` reports it. It needs an unsafe call in `node`, or a crate that wraps one.
- *New connections.* The simulation of the gate had no retries. A real client whose connection is closed tries all seven
  operators for six rounds, so shedding multiplies the arrivals. With the tunnel saturated, the gate also rejected at most
  12,400 connections of a server while about 35,000 handshakes failed. It samples only completed handshakes, and opens when too
  few complete. A fix needs a signal from unfinished handshakes that a slow client cannot raise, and a client that backs off.
  Whether the gate is better than none was not measured.

With two operators down and stalled replies, over 1% of the lookups waited for the whole 2 s stall. The cause was not found.
Candidates are the refusal of resends by busy servers, and a stalled head reply when only five operators can answer.

## Wrong guesses

- That bounding the unsent bytes would make a full network visible to the server.
- That paced passes would batch the I/O by themselves. They batch the answers, but every request still wakes a thread.
- That niceness is enough to protect the other processes of a shared host. The generator's own CPU time per lookup rose from
  0.4 to 0.7 ms when the scans ran at 80 ms, probably because they compete for memory bandwidth and sibling threads.
