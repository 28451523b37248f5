# A scan server's start

## Problem

In the rolling restart of `national-peak.md`, a scan server took 7 to 51 s to load the 2M x 4 KB text table. The target is 10 s.

## Measurements

That table, one mirror and one unsharded scan server on the same five shared Zen 5 cores, commit 7a48f57d in the dev profile, over loopback.
The time is from the process's start until `/readyz` succeeds, and each figure is one start.

| Condition | Seconds |
|---|---|
| No other load on those cores | 2.3, 2.3, 2.3 |
| Beside a rehearsal of 23 hosts | 5.1, 3.8, 4.6, 2.4 |
| The same, with the mirror's segments on disk and evicted from the page cache | 3.6, 2.7 |
| Beside ten busy loops | 5.3, 5.2 |
| During a release of 10% of the records | 2.8, 4.3, 2.6, 3.0 |
| The link limited to 2 Gbit/s; to 1 Gbit/s | 7.1; 11.6 |
| One shard of three, until its matrix is loaded | 1.4 |

A start moves 1.40 GB. The mirror uses 3.3 to 5.0 CPU seconds: a fifth for BLAKE3, a sixth for checksums, and most of the rest for reading
and copying. The scan server uses 2 to 5, of which the kernel's clearing of new pages is the largest part.

## Conclusion

**The link is the limit, and the product has not changed.** At 1 Gbit/s the transfer alone takes 11.2 s of the 11.6. The earlier 7 to 51 s
correspond to 200 to 27 MB/s. That fits what a tunnel thread had left while it also carried its host's lookups, at 0.7 to 0.9 of a core, but
those hosts were not profiled. A start within 10 s needs 1.2 Gbit/s of spare capacity from the mirror, divided by the number of shards.

| Option | Gain | Why it was not built |
|---|---|---|
| More encoding threads, or a faster checksum | At most 2 s | None where the link is the limit |
| Compression | None expected | The rows are compressed already |
| Loading from other replicas too | Their links' spare capacity | The known-answer checksums must not derive from a matrix in memory |
| A copy on the scan server's disk | No transfer on a restart | Every edit must update it: at 30,000 an hour, half of the groups change in about ten minutes. It does nothing for a new host. |
| Shards | The bytes divide by their number | It is a setting already |

If `scan-start` misses on separate hosts, use two shards, or give the mirror a small host of its own.

## Wrong guesses

That the mirror's three encoding threads were the limit, then a cold page cache, and then the patches of a release, which had preceded that
rolling restart. None of them took a start beyond 5.3 s.
