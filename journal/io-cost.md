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
