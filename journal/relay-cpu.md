# The CPU time of a relayed lookup

## Problem

The goal on one host is three times the peak of 2dfb180, with every role and the generator on the same 32 vCPUs. That release spends
about 11 ms on a new browser's lookup at its peak, so the budget is 3.7 ms. The untuned relay spent 6.3 to 7.3.

All figures are for 1M x 1 KB of text, new browsers and stalls, on Zen 5 with GFNI, in stages of 6 s. Builds ran on the same host, and the
same generator's cost varied from 1.8 to 2.8 ms between runs. Gains below 10% therefore come from profiles, as the samples in the changed code.

## The roofline

| Stage, for one lookup | Fixed by the protocol | Measured, in µs |
|---|---|---|
| Scan | Five passes of 0.1 ms at a large batch | 430 to 700 |
| Operators' I/O | Five X25519 and ML-KEM decapsulations: 180 | 460, of which the kernel takes 100 |
| Relay | A hybrid handshake with a signature, and AES: 115. The kernel moves 160 KB and one connection: 290 | 750 |
| Generator | Twelve Ed25519 checks: 425. Six hybrid encapsulations and two ECDSA checks: 340. Hashes, AEAD and zstd: 200. The kernel: 280 | 1,850 |

The servers' floor is about 1.2 ms, and they use 1.7 to 1.9. The generator is half of the host's load, although in production each phone
does that work itself. It is the real client, so it shares no verified signature or metadata between readers.

## Changes

| Change | Its own gain |
|---|---|
| The KEM keeps its expanded key, and uses the X25519 of AWS-LC. `hpke` expanded the key for every ciphertext. | Operators' I/O from 1.01 to 0.52-0.63 ms at 3,000 to 4,500 a second. In the generator, X25519 fell from about 550 to 220 µs |
| Announcements are verified by AWS-LC | 47.5 to 36.8 µs for each of ten signatures |
| A root document's two equal signatures are verified once | 116 to 47 µs |
| The C library no longer trims its heap | Page faults and `madvise` in the generator from 114 to 19 µs |
| A pass shorter than the target may use a tenth of the cores, not a quarter | Scan from 1.43-1.46 to 0.72-0.80 ms at 4,500 a second. At 50 a second the median rose from 47 to 63 ms |
| [Resends by the order of answers](relay-routing.md) | Operators' queries for each lookup from 5.28-5.55 to 5.10 |
| Relayed queries no longer make an I/O thread sleep for 8 ms | None that the noise allowed us to measure: I/O 0.50 ms with the sleep and 0.56 without |

## Rejected

| Option | Result |
|---|---|
| Writing to a link at most every 1 or 2 ms | Relative to the generator in the same run, the relay took 0.345 and 0.357 against 0.339 |
| The AVX-512 IFMA back end of `curve25519-dalek` | 32.7 µs for a strict check, against 30.2 for AWS-LC in that run. It needs a compiler flag |
| Batch verification of the ten signatures | 15 to 22 µs each, which would save 3 to 5% of the host. `webpki` would have to accept each signature first and be checked later |
| mimalloc as the C library's `malloc` | The same page faults saved as above, but it interposes on every preloaded library |
| ML-KEM from AWS-LC | Not built. In the profile, its encapsulation in TLS took as long as that of `ml-kem`, and it cannot reproduce the test vectors |
| One I/O thread and one scan thread for each server, as in the prototype | The gains were those of ordered answers and of a longer pass, which the changes above keep |

## The result

On an idle host the peak at 5eb69b30 was 1.9 times that of 2dfb180 with GFNI: 5,026 against 2,588 a second, with p99 of 160, 175 and 158 ms against 191, 190 and 183. Without GFNI it was 1.4 times.
[The performance page](../docs/performance.md#relays) has the release's runs, with 1.6 times. Its search stopped at a rate that then held with a p99 under 151 ms, so that peak is probably too low.
The servers' CPU time was 2.32 ms there. The rest of this section is about 5eb69b30. With all 32 vCPUs busy, a lookup took 5.3 ms, of which scan servers and relays took 2.47. On twelve of those vCPUs it had taken 3.0 to 4.2 ms,
and the ratio had been about 2.5. We infer that two vCPUs share a core; the host does not say so. Even servers that cost nothing would leave the
generator's 2.65 ms, and so at most 12,000 lookups a second.

With 28 scan servers and `avx2`, 2,046 a second had a p99 of 145 ms and 2,162 was refused in part. By reading, the backlog then brings in a second
replica, which on a shared host only takes cores from the first.

K25 did not recur on the release (`bugs/K25-refusals-at-20000.md`). At 7,000 warm direct lookups a second on twelve cores, neither the CPU time nor the p99 of each second rose over 60 s.

## Wrong guesses

- That CPU times from part of a host would predict those of the whole host.
- That the scan used six cores at every rate because small batches are bound by memory. The pacer spent a quarter of its share on purpose.
- That the assembly of AWS-LC would halve the cost of a signature. It saves a fifth.
- That a build without LTO could stand in for a release. The kernel lost its inlining, and took half as long again.
