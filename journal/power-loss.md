# Power loss, partitions and clock steps on separate machines

## Problem

A killed process keeps its page cache, so fault tests on one host cannot detect a missing fsync. P3 depends on the
fsyncs of the Raft log, the publishers' stores and the mirrors' stores.

## Method

- A release build from about commit 4a4c3bb, deployed as in `docs/deployment.md` on 17 single-core virtual machines:
  3 publishers, 7 mirrors and 7 scan servers. The table is `--synthetic 20000x256`, on ext4.
- A power loss kills a machine's processes and discards the unsynced writes to its data disk. As a control, one line was
  written to a file with fsync and one appended without. Only the first survived.
- A slow disk is capped at 40 operations per second, where a synchronous 4 KiB write took 220 ms.
- Erasing a publisher means deleting its data directory and running `tpir node init publisher`.
- An 18th machine, which had no faults, sent 300 lookups and 100 edits per second. The four runs used one deployment
  in sequence, and each ran once.

```sh
tpir bench --config client.toml --editor-config editor.toml --rate 300 --duration SECONDS --warmup 0 \
    --cold-share 0.03 --edits-per-hour 360000 --keep-edits --edit-timeout 120 --history run.jsonl.gz
tpir check run.jsonl.gz
```

## Results

After 51 power losses, 19 of them on all servers at once: **0 wrong, 0 stale, 0 lost, 0 backward, 0 applied twice.**

| Run | Seconds | Answers checked | Refused | Edits acknowledged | Edits timed out | Keys audited |
|---|---|---|---|---|---|---|
| A: fast disks | 185 | 52,494 | 2,880 | 18,652 | 0 | 10,825 |
| B: slow disks throughout | 235 | 48,983 | 21,344 | 12,733 | 10,933 | 12,096 |
| C: slow disks until each power loss | 150 | 41,880 | 3,084 | 15,014 | 0 | 6,361 |
| D: partitions, clock steps, five mirrors alone | 300 | 89,265 | 374 | 30,083 | 0 | 11,948 |

Every refused lookup started between a power loss on all servers and the end of their restart. After such a power loss,
no answer had a version below the last acknowledged one.

### A: fast disks

Times run from the power loss until the acknowledgment of an edit that was submitted after it. A single publisher
restarted after 4 s. Whole groups restarted after 2 s, which their times include.

| Power loss on | Count | Edits resume after | Lookups pause for |
|---|---|---|---|
| The leader | 3 | 1.80, 1.83, 1.76 s | no pause |
| A follower | 4 | no pause; 0.8 s once, near its restart | no pause |
| One mirror, then two others | 3 | no pause | no pause |
| All publishers | 3 | 4.4, 4.3, 4.4 s | no pause |
| All mirrors | 3 | 2.9, 3.0, 3.0 s | no pause |
| All servers | 3 | 4.5, 4.3, 4.3 s | 2.9 to 3.0 s |
| All servers, then all publishers erased | 3 | 4.1, 3.8, 4.1 s | 2.9 to 3.0 s |

### B: slow disks throughout

The schedule had 16 power losses, up to 24 s apart: each publisher, two mirrors, all publishers twice, all mirrors twice
and all servers seven times, three of them with the publishers erased.

**Wrong guess:** the schedule assumed that a node restarts in a few seconds. At 40 operations per second, a publisher
took 15 to 19 s to open its files and a mirror 10 s. The likely cause is redb's integrity check on open; it was not
profiled. Most power losses therefore interrupted recovery, or the copy from a mirror, and not an edit.

Acknowledgments stopped for 105, 71 and 38 s, which explains the timeouts. Lookups paused for 12 to 14 s after a power
loss on all servers, and for 26 s across three that came 7 s apart. Edits resumed 4.5 s after the first loss of the
leader, and 25 s after the last power loss, with no manual repair.

### C: slow disks until each power loss

This run adds what B missed. The cap applied for about 4 s before each power loss, while edits flowed, and was lifted
for the restart. After four of the five power losses on all servers, the first version served was one above the last
acknowledged version, so they did fall between a write and its acknowledgment.

| Power loss on | Count | Edits resume after | Lookups pause for |
|---|---|---|---|
| The leader; disks stay slow during failover | 2 | 7.4, 4.8 s | no pause |
| A follower; disks stay slow | 1 | 2.4 s | no pause |
| All publishers | 2 | 4.7, 4.5 s | no pause |
| All mirrors | 2 | 3.1, 3.3 s | no pause |
| All servers | 2 | 4.9, 5.3 s | 3.3 s |
| All servers, then all publishers erased | 3 | 4.7, 4.9, 4.8 s | 3.3 to 3.4 s |

Failover meets its 3 s target on fast disks and **misses it at 220 ms per fsync**. In the slowest case, the election
took 1.9 s and the new epoch began 1.7 s later. The first queued edit was acknowledged at 5.3 s.

### D: partitions, clock steps, five mirrors alone

Partitions drop packets without a reset.

| Fault | Result |
|---|---|
| The leader is isolated for 7 s | Edits resume after 2.0 s |
| The leader can send but not receive for 8 s | 2.0 s |
| The leader and two operators can receive but not send for 8 s | 2.1 s; no refusal |
| A follower is isolated (twice) or cannot receive (once) | No pause, and no election when it returns |
| Alternate servers' clocks step by +600 s and -600 s with `date -s`, and back 8 s later | No pause, no election |
| Two mirrors lose the publishers and the other mirrors for 80 s. After 3 s, their clocks and their scan servers' step by -600 s. | No refusal. The oldest answer missed an edit acknowledged 29.6 s earlier. |
| Power loss on all servers, with slow disks. Only five operators restart, and no publisher for 72 s. | Lookups pause for 3.5 s. All 20,969 answers have the last acknowledged version. |
| The three publishers then start erased, with those five mirrors | The first acknowledgment follows after 1.8 s |

While the two mirrors were partitioned, **every** lookup used their version until their leases expired after 30 s,
although five operators had newer ones. That is the rule "most claims, then newest" in `version-choice.md`, and is
within P3's 60 s. The clock step did not extend the leases.

## Not covered

- The emulated power loss never tears a 4 KiB block, and any fsync persists all earlier creates and renames. A missing
  directory fsync could go undetected.
- No build with a planted "acknowledge before fsync" bug was run on these machines.
- The table was 6 MB. Restart times of larger tables were not measured here.
