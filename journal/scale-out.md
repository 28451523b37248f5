# Runs on separate hosts

The performance page of release 0.1.0 (commit f65740c) has the method and the results. This entry has the rest.
The large runs used commit `5734f72`. With the rehearsals and the power-loss and row-width runs, they took 547 core-hours.

## Choice of layout

One unsharded server per 8-core host. A pass over 4.3 GB takes about 75 ms there, and the batch is already 100 or more
at the target rate. Shards would add traffic on hosts whose network is the scarcer resource
([sharding.md](sharding.md)).

The rehearsal had one scan host per operator at a fourteenth of the rate. It failed at first, which led to
[rotating stripes](scan-engine.md#rotating-stripes).

## Reference table, every stage

Stages of 20 s after 4 s of warm-up, in this order, in one run.

| Hosts per operator | Offered/s | Served/s | p50 | p99 | p99.9 ms | Refused |
|---|---|---|---|---|---|---|
| 3 | 15,016 | 15,015 | 32 | 67 | 88 | 0 |
| 3 | 14,994 | 14,993 | 34 | 72 | 93 | 0 |
| 3 | 19,009 | 19,008 | 59 | 150 | 201 | 0 |
| 3 | 22,997 | 11,504 | 4,524 | refused | refused | 216,748 |
| 3, then 9 more start | 14,978 | 15,350 | 58 | refused | refused | 8,071 |
| 12 | 14,989 | 14,989 | 17 | 27 | 34 | 0 |
| 12 | 14,986 | 14,987 | 17 | 28 | 39 | 0 |
| 12 | 60,088 | 59,986 | 41 | 1,405 | 3,810 | 62 |
| 12 | 60,003 | 60,062 | 41 | 135 | 1,229 | 0 |
| 12 | 76,030 | 75,348 | 89 | 4,107 | 9,199 | 926 |
| 12 | 14,955 | 14,955 | 18 | 28 | 38 | 0 |
| 12, then 9 drain | 15,031 | 15,021 | 28 | 50 | 94 | 0 |

**The collapse at 23,000/s.** Goodput fell to 61% of the 19,000 that held, and refusals went on for about 10 s after
the rate fell. Latencies of seconds mean that the queue was outside the scan, where admission does not see it: each host
had to send 175 MB/s, near the limit of its tunnel. Forwarding between saturated replicas adds to that traffic, and a
later commit stops it. That change was not measured on separate hosts. Admission that also watches the network is not
built. The refusals of the fifth stage belong to this recovery, so it does not show whether adding replicas is free of
failures; [operations.md](operations.md) has that on one host.

**The step from 15,000 to 60,000/s.** The p99 rose to 2.1 s and took about 30 s to settle at 110-155 ms, while the
median stayed at 41 ms. The cause was not found. Candidates are slow page faults as memory grows, and generator hosts
near their own network limit.

## `tpir plan`

The first guess for the tunnels, 250 MB/s per core, overstated the capacity for the reference table by at least 32%.
The value 60 is fitted to that run, so its agreement there proves nothing. For the production table it predicts 17,600
to 19,600/s. The cluster held 17,000/s at a p99 of 157 ms, and a single host saturated near 1,290/s, or 18,000/s for 14.

## Start-up

Fourteen scan servers loading 4.3 GB each from one mirror took 64 to 150 s. Each generator lists the table from the
publisher first, and one sweep was lost because 56 listings outlasted its start time.
