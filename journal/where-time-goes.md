# Where the time goes at the national peak

## With the fixes to credit and routing

Ten minutes at 15,000 new browsers a second, on 2M x 4 KB of text with stalls and edits. The relays ran 483c720a and the other nodes 2325e080, which differ only in the relay. Each operator had four Zen 5 hosts of 8 vCPUs, and there were 36 relays and
46 generators of 4. [The third run](multi-host-run.md#the-third-run) has the other runs, and [one-host-peak.md](one-host-peak.md) the same question for one host.

| ms | Limit | Typical | Around p90 | Slowest 1% |
|---|--:|--:|--:|--:|
| Start delay at the generator | 0 | 2 | 2 | 5 |
| Connection, view and sealing | 10 | 24 | 46 | 332 |
| Query, through the relay and five operators | 10; 18 with a stall | 60 | 104 | 241 |
| Decoding, a fixed deadline | 21 | 22 | 22 | 25 |
| **Whole lookup** | **41; 49** | **p50 110** | 155 to 220 | **p99 600** |
| Of the query, a reader's at the relay | | 40% within 50 | 91% within 100 | 99.85% within 250 |
| Of that, one operator's scan | 7 | 97.5% within 50 | | 99.9% within 100 |

The phases are means over the 34 generators that the exclusion rule keeps, whose p99 was 405 ms. The limit is counted as below, with Zen 5's doubled issue rate, so an operator needs 4.3 cores. It used 11.7 vCPUs,
because the pacer spends idle cores on passes of 40 ms. The typical lookup is 2.7 times its limit, and was five times.

| Mean vCPUs of one host | tpir, with its system calls | Other, mostly the tunnel | Stolen | Idle |
|---|--:|--:|--:|--:|
| Scan host, of 8 | 2.9 | 0.5 | 0.5 | 4.1 |
| Relay, of 4 | 0.6 | 1.0 | 0.5 | 1.9 |
| Generator, of 4 | 1.1 | 0.5 | 0.4 | 2.0 |

**The machines now mostly wait, and the typical lookup waits for a paced pass.** The slowest 1% lose most of their time before the query, between the generator and the relay. The relay that lost 1.1 vCPUs had 2.2% of its queries over 200 ms, against 0.1% at most others.

| Obstacle | Measurement | What would lift it |
|---|---|---|
| Other tenants and the tunnel | The control without a scan had a p99 of 650 and 240 ms | Dedicated cores and a hardware interface. Only such a run can show whether tpir meets 250 ms |
| A slow relay keeps its share of new readers | The slowest 1% spend 332 ms before their query | A load balancer that routes by latency |
| The target pass of 40 ms | 97.5% of the scans take 25 to 50 ms on hosts that are half idle | A lower `max_backlog_ms`, which also lowers the credit. Not tried here |

## Release 0.4.0

One run of ten minutes at commit d0c05dfe: new browsers, 2M x 4 KB of text, stalls and edits. Each operator had three Zen 4 hosts of 8 vCPUs with `avx512-gfni`, and there
were 36 relays and 35 generators of 4 vCPUs. 15,000 lookups a second were offered until three generators ran out of file descriptors, and the relays answered 14,080 on average.
Its scan servers had an older build than its relays, and its generators read 20,000 keys. `multi-host-run.md` has the other runs, including a later one of a single build. `phone-latency.md` has the same table for a phone.

| | Limit | Typical | Around p90 | Slowest 1% |
|---|--:|--:|--:|--:|
| Start delay at the generator, ms | 0 | 3 | 5 | 5 |
| Connection, view and sealing | 10 | 43 | 117 | 694 |
| Query, through the relay and five operators | 17; 32 with a stall | 161 | 264 | 593 |
| Decoding, a fixed deadline | 21 | 23 | 25 | 25 |
| **Whole lookup** | **48; 63** | **p50 240** | 345 to 550 | **p99 1,400** |
| Of the query, a reader's at the relay | 15; 30 | 53% within 150 | 91% within 250 | 99.7% within 500 |
| Of that, one operator's scan | 13 | 68% within 100 | 92% within 150 | 99.5% within 250 |

A phase is the mean over the answered lookups whose whole latency is between p25 and p75, between p85 and p95, or above p99. These come from the 14 generators that the
exclusion rule keeps, whose p50 and p99 were 230 and 1,000 ms.

**The limit.** A round trip is 2 ms, and a lookup needs five: TCP, TLS, the view, the query, and the relay's to the operators. The reader computes for 4 ms. A pass over the 1.32 GB
matrix takes at least as long as a batch of 128 queries, which is 13 ms on eight cores at Zen 4's issue limit of about 1,650 GB/s. One lookup in ten has a stalled reply, and needs a second pass.
That issue limit also sets the cores: 15,000 x 5 x 1.32 GB a second is 60 physical cores, or 8.6 for each operator. The scan servers used 16.3 vCPUs for each operator,
which is 17.4 at 15,000, or **twice the limit.** The typical lookup is five times its limit.

| Mean vCPUs of one host | tpir, with its system calls | The network tunnel | Disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Scan host, of 8 | 5.4 | 0.5 | 0 | 0.8 | 1.3 |
| Relay, of 4 | 0.7 | 0.9 | 0 | 0.6 | 1.8 |
| Generator, of 4 | 1.5 | 0.6 | 0 | 0.5 | 1.4 |

In a profile at 11,300 a second, 87% of a scan server's time was in its scan threads and 13% in its I/O threads. No symbol had over 10% of a relay's time; the largest was `memmove`.

**The typical lookup waits because the scan hosts are busy.** They are 85% busy or stolen, and a circular scan's pass grows as one over the idle fraction. At 8,000 a second on
the same hosts, p50 was 120 to 180 ms.

**The last ones were on slow machines.** The four relays that lost 1.1 to 1.7 vCPUs had 30% to 49% of their queries over 200 ms, against 18% at most others. One of them served a fifth fewer
lookups. 26 of the 32 generators had a p99 of 1,000 to 1,100 ms, which matches the second for which a reader waits for a silent relay. The other six had up to 3,750 ms.
Which hosts are slow changes within minutes. Slow scan hosts mattered less, since the relays gave them about half as many queries.

### What stood in the way

| Obstacle | Measurement | What would lift it |
|---|---|---|
| Other tenants | The control, without any scan, had a p99 of 8,750, 495 and 1,450 ms. No rate from 1,700 a second met 250 ms | Hosts with dedicated cores |
| Zen 4's GFNI rate | 24 vCPUs saturate near 11,500 queries a second, so 15,000 lookups leave no room for a failure | Zen 5, which issues twice as many, or 32 vCPUs |
| The tunnel | It is one thread, at 0.8 cores for 570 lookups a second. With 20 relays the first phase took 86 ms, against 46 and 66 with 36 in the next two runs | A hardware interface. The relays' own processes need 22 to 26 cores |
| A slow relay keeps its share of new readers | The slowest 1% spends 694 ms before its query | A load balancer that routes by latency. Racing two relays would double every phone's handshakes |
