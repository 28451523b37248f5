# CPU time outside the scan

## Problem

In the reference run (one 32-core host, 28 one-thread scan servers, 4,000 lookups/s), 70% of the CPU time is in the
scan kernel. The servers' network threads take about 130 µs a query and `tpir bench` 0.88 ms a lookup, against 33 µs and
0.33 ms in isolation. The profile is flat. A cold lookup adds about 6 ms over the client and the servers.

## Method

Neither series reproduces the reference run: most runs were overloaded, so they compare CPU time and say nothing about
latency or capacity. A refused query carries a share but no answer.

- **Alternating.** `experiments/io-variants/compare` on an idle 32-vCPU AMD EPYC host: 28 servers, 1,000,000 x 1 KiB,
  three rounds of 6 s a variant. The rates, 3,800/s warm and 2,200/s with 70% cold clients, were chosen for a host with
  GFNI. This one had none, and refused about three quarters of the lookups in every variant. No answer was wrong.
- **Paired.** Seven servers and two generators, split between two variants that run at the same time, on a shared Zen 5
  host at a load average of 100 to 275.

## Alternating runs

Each variant is one change from the base, which has purging disabled and seven generator threads when warm.

| Variant | Network threads, µs a query | Generator, ms a lookup | Kept |
|---|---|---|---|
| mimalloc purges every second, as before | 113, 116, 116 | 0.74, 0.75, 0.76 | No |
| Base | 109, 109, 110 | 0.71, 0.72, 0.73 | Yes |
| The generator sleeps 2 ms before it polls | 103, 105, 102 | 0.64, 0.66, 0.61 | Yes |
| Four generator threads | 103, 100, 104 | 0.64, 0.63, 0.64 | No |
| `codegen-units = 1`, `trace!` compiled out | 104, 105, 105 | 0.70, 0.69, 0.71 | No |
| Cold: base | 425, 441, 425 | 3.84, 3.85, 3.81 | |
| Cold: the generator sleeps 2 ms | 410, 430, 430 | 3.39, 3.60, 3.48 | |
| Cold: small TLS records share a TCP segment | 523, 402, 436 | 5.00, 3.50, 3.67 | No |

## Paired runs

Each figure is the variant's CPU time divided by the other side's in one run.

| Variant | Network threads | Generator |
|---|---|---|
| No purging, by environment variable | 0.99, 0.91, 0.92 | 0.93, 0.90, 0.96 |
| No purging, as committed | 0.92, 0.88, 1.00 | 0.99, 0.98, 0.92 |
| Fat LTO and `codegen-units = 1` | 1.00, 0.94, 0.99 | 0.95, 0.96, 0.98 |
| All cold: small TLS records share a segment | 0.96 to 1.08 in seven runs | 0.94 in one run |

## Decisions

- **No purging**, in scan servers and the generator. Page faults fell from 1,000 to 5,800 a server in 4 s to at most 13.
  After overload, a server stayed at 629 to 653 MB resident, against 586 to 598 MB with purging. The first load after a
  start still faults its pages in; its latency was not measured.
- **The poll delay** applies only while a thread has 32 lookups in progress, so latency at low load is unchanged. The
  measured variant always slept. The servers gain too, probably because fewer replies wake a thread. The gain belongs to
  the generator: a real client's cost is the same.
- **Fewer threads** gain as much as the delay, but each thread is then 60% busy even with most answers refused, which
  risks queueing in the generator. `--threads` selects it. The combination was not measured.
- **Build options** gain about 4% of this time, an estimated 1% of the host's. Their effect on the scan kernel was not
  measured, and the test that keeps shares out of logs needs `trace!`. A clean fat LTO build took 11.5 minutes on the
  shared host, against under 5.

The target of 0.5 ms a lookup in the generator is missed, and no change made a handshake measurably cheaper.

## Wrong guesses

- `strace` shows four small writes in a row after a client's TLS handshake, so merging such writes was expected to save
  a tenth of a cold lookup. The difference is within the noise. In the alternating series this variant ran first after
  each cluster start, which may have counted against it.

## Not tried

- Removing the copies of an answer from stripe to job to message. They are estimated at 3 µs each.
- Sending consecutive requests to the same replica so that they share system calls. It would unbalance the replicas.
- rustls's unbuffered interface. The buffered one grows its receive buffer by 4 KiB at a time and shrinks it when empty.

## Second round

[scan-pacing.md](scan-pacing.md#each-change-against-the-baseline) times the kept changes one after another.

A profile by library at 3,500 lookups/s gave, in µs per lookup over client and servers: kernel 503, h2 213, tokio 183,
tpir 178, allocator 161, `memmove` 157, AES 66. No symbol but `memmove` exceeded 70. Each miss of the L2 cache costs
over 200 ns on this host, and a request's state is always cold when its answer arrives.

| Change | Result | Kept |
|---|---|---|
| h2 instead of hyper's client, and one write per poll of a connection, from pooled buffers | Generator 0.72-0.74 to 0.64 ms warm, and 4.2-4.4 to 3.7-3.8 ms with 70% cold clients | Yes |
| Servers' poll delay up to 16 ms instead of 4 | Two shards: 1.55 to 1.15-1.34 ms per lookup at a limit of 12 ms, with forwarding between replicas off as well | Yes |
| Generator's poll delay up to 10 ms, a third fewer threads, and a prefaulted heap | 0.51-0.54 to 0.40-0.42 ms | Yes |
| Mirrors and publishers keep freed memory for 10 s | p99 at 4,400/s from 204, 236, 293 to 183, 196, 236 ms | Yes |
| jemalloc; tcmalloc, paired with mimalloc in three runs | Servers 0.92-1.04; 0.93-1.01. Generator 1.02-1.07; 0.95-1.03 | No |
| `codegen-units = 1` without `trace!`; also fat LTO, paired | Servers 1.01-1.04; 0.93-0.98. Generator 0.92-0.97; 0.89-1.02 | No: builds take minutes longer |
| A framed protocol without HTTP/2 for native clients | Not built. An estimated 0.6 ms per lookup, for a second implementation of flow control, keep-alive, limits and shutdown | No |

The generator's gains from sleeping and from merged writes rely on its shared connections. A phone gains only the
smaller per-request and per-connection cost. A cold connection now takes four writes and three reads in the client.

The first use of a page costs about 10 µs on these hosts. Before prefaulting, a run at 3,000 lookups/s with 70% cold
clients refused 385 and 715 lookups while it ramped up. Afterwards it refused 0 to 22.

### What limits cold lookups

A cold lookup costs about 6.6 ms outside the scan, against 0.9 ms for a warm one. In a profile, curve operations took
1.65 ms, hashing and the rest of TLS 0.8, and the kernel over 2. Reaching 70% of the warm rate with 70% cold clients
allows about 4.3 ms, which those three alone exceed. Not built, with estimated gains: RSA certificate signatures
(0.25 ms), holding back the SETTINGS acknowledgment (0.2 ms), closing without GOAWAY (0.4 ms). Caching verified
certificates between the generator's clients would be a faked gain.

### Wrong guesses

- That the number of wake-ups set the cost. A poll delay of 25 ms left 150 µs per sharded query.
- That an allocator which reuses the last freed block would save the cache misses.

### Defects found afterwards

An independent review found that a silent connection was never pinged if each request was cancelled within a second,
that a server could keep an abandoned connection open by withholding its window, and that a waiter hung if the
connecting runtime stopped. All three are fixed. A request that is cancelled before its stream opens is still sent.

The server now often reads a stream's reset and the end of the connection together. That failed a debug assertion in h2
in 17 of 240 runs of one test. It is reported upstream as spurious (hyperium/h2 issue 907), and test builds disable it.
The shutdown test no longer needs its workaround for hyper's GOAWAY race: 0 failures in 4,000 runs on two cores.
