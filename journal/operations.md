# Operations: node directories, the local cluster and start-up time

## One way to create a node

The local cluster calls the same functions as `tpir operator init`, `tpir owner init` and `tpir node create`, so every
test exercises the real deployment path. A node directory has only relative paths. That lets an operator create it
beside the CA key and copy it, and lets `cluster up` build in a staging directory and rename, so that a bad import
leaves nothing behind. Each node has its own copy of the deployment file, which is how a test interposes a proxy on one
direction of one link.

## Knowing whether a process runs

| Option | Verdict |
|---|---|
| Pid file and signal 0 | Counts a zombie as running, and could signal an unrelated process after a reboot. |
| Compare the start time in `/proc` | Linux only. |
| A supervisor process | One more process to fail, and fault tests need killed nodes to stay down. |
| Locked pid file, inherited as standard input | Chosen. The kernel releases the lock at exit, and nodes need no code for it. |

**Failure:** on an overloaded host, `kill -9` followed at once by `cluster up` returned in 0.2 s without restarting the
node. The dying process still held its lock, and lookups worked on six operators. `cluster up` now also waits up to 3 s
for processes that it did not start to answer `/readyz`.

## Start-up time of short commands

`tpir get` was the worst gap: 166 ms for a lookup that needs a few milliseconds of CPU. `perf` showed the kernel zeroing
huge pages for 32 worker threads, and AWS-LC seeding from CPU jitter. Release builds, 2,173 guides, mean of 30 runs with
`hyperfine`, on a shared 32-vCPU host at a load average of 75. The last row is from a slightly later commit.

| Variant | Wall | User | System |
|---|---|---|---|
| First version | 166 ms | 71 ms | 45 ms |
| One runtime thread | 86 ms | 54 ms | 11 ms |
| Also without jitter entropy (`.cargo/config.toml`) | 25 ms | 5 ms | 9 ms |

`cargo install --git` does not read `.cargo/config.toml`, so the manual sets the variable on that command line.

## Added replicas and cold clients

**Wrong guess:** a test expected an added scan replica to receive queries from new clients within two minutes, and it
did not. A new client stays on the configured endpoint that answered its head request, since moving would cost a second
handshake. An unlisted replica therefore gets cold traffic only by forwarding, and the listed endpoints do all of those
handshakes. Clients now pick a random address of a DNS name, so an operator can spread them without a new descriptor.
The test now includes a client that spreads its requests.

## Procedures under load

100,000 records of 1 KB, 2 shards x 2 replicas, `tpir bench --rate 200 --cold-share 0.5` with edits, on the shared host.
During the run all 38 processes were restarted (22 s), a scan replica was added and drained, and a mirror and a publisher
lost their disks (ready again after 0.8 s and 1.5 s).

| Run | Load average | Lookups | Refused | Promise violations | p99 |
|---|---|---|---|---|---|
| Default generator threads | 230 | 20,007 | 19,963 | 0 | 25 s |
| `--threads 4`, a later commit | 70 | 14,975 | 0 | 0 | 1.8 s |

In the first run the generator started its lookups a median of 4 s late, so CPU starvation is the likely cause. Neither
run had a control without restarts, and neither says what a restart adds to latency.

## Not tested

The systemd units pass `systemd-analyze verify`, and a traced cluster made no system call outside their filter, but they
have not run under a real systemd. Upgrades were tried only as restarts of one release.
