# Choice of retrieval scheme

## Problem

Seven operators hold the table. Any three may collude, any two may lie or be down, and the cost that matters is scan
time per lookup. The scheme fixes how many bytes an operator scans and how cheaply it can multiply them.

## Sources

The papers by Goldberg (2007) and by Devet, Goldberg and Heninger (2012) were not opened. What is said about them comes
from the first two items below. The bounds in the next section are worked out here from the Reed-Solomon parameters.

- The client header of Percy++ (`itclient.h`), Goldberg's implementation. It has Chor's scheme, and Goldberg's over
  GF(2^8), GF(2^16) and the integers modulo p. It tries plain interpolation first, includes a Reed-Solomon decoder, and
  keeps undecoded results across queries.
- An excerpt of an encyclopedia article on PIR. It credits robust and Byzantine-robust PIR to Beimel and Stahl, and
  describes the 2012 scheme as Goldberg's Shamir-based protocol with the highest possible robustness.
- The abstract of Beimel and Stahl, "Robust Information-Theoretic Private Information Retrieval".
- The abstract of "Robust Private Information Retrieval from Coded Systems with Byzantine and Colluding Servers". With an
  [n, k] storage code, t colluders, b liars and r silent servers, it needs n >= (v + 1)k + t + 2b + r - 1 for some v >= 1.
- The abstract of Ke, Zhang, Wang and Wang, "List-Decodable Byzantine Robust PIR" (arXiv 2506.17625). It tolerates a
  lying majority with communication o(n^1/2), and returns a list of candidates.

## Options

| Scheme | Two liars of seven | Scan per operator | Verdict |
|---|---|---|---|
| Chor's XOR scheme | Needs every answer | Whole table | No fault tolerance |
| Goldberg, degree 3 | Answers form a [7, 4] code of distance 4. Unique decoding corrects one liar; two leave a list | Whole table, GF(256) | Needs authentication to pick from the list |
| Devet, Goldberg, Heninger | Corrects two by decoding several queries together | Whole table, GF(256), more than once under attack | Extra queries depend on the errors; with three liars or a stale table nothing is verified |
| Coded storage with error correction | k = 2, t = 3, b = 2 needs 10 servers by that bound | Half the table | Too few operators |
| List-decodable schemes | A list | Not evaluated | They reduce communication, which is not the limit here |
| Single server (SimplePIR) | Not applicable | 11 answers/s/core on 1 GiB in the design's probe | Too slow |
| Shamir over GF(8), unpaired, signed Merkle root | Any 4 correct answers | Whole table | Measured below |
| **Shamir over GF(8), row pairs, signed Merkle root** | Any 5 correct answers | Half the table | Chosen |

The chosen scheme is Goldberg's query with three changes.

1. **A signature replaces error correction.** Verification turns a lie into an erasure, which costs one answer instead
   of two. It also holds when all seven lie, and it dates the record. Trying all 21 quorums is cheap.
2. **The smallest field.** GF(8) has exactly seven non-zero points. A share has 3 bits per pair, against 16 for two rows
   in GF(256). The design's probe measured Percy++ at 3 to 6 answers/s/core on 1 GiB.
3. **The spare answer halves the scan.** Freshness needs five answering operators anyway, so the table is stored under
   a [7, 2] code: operator j scans a + x_j b.

## Row pairs against the unpaired scheme

`experiments/unpaired-rows` times the AVX-512 GFNI kernel on one thread, with matrices of about the reference table's
size. Layouts alternate; each figure is the median of seven passes, with the range. The host was shared and busy.

| Layout | Matrix | Share + row | Batch 1 | Batch 64 | Batch 256 |
|---|---|---|---|---|---|
| Paired | 528 MB | 9.2 + 21.5 KB | 28 (22 to 31) | 1,543 (1,515 to 1,821) | 1,547 (1,298 to 2,264) |
| Unpaired, same width | 1,057 MB | 18.4 + 21.5 KB | 14 (11 to 15) | 822 (731 to 909) | 887 (736 to 1,092) |
| Unpaired, same aspect ratio | 1,056 MB | 13.1 + 30.3 KB | 14 (11 to 15) | 762 (732 to 872) | 758 (587 to 1,188) |

Pairs give 1.7 to 2.0 times the answers per second, with half the memory and 23% to 29% fewer bytes.

The unpaired scheme would be better in two ways, both computed and not measured. It decodes with three operators
faulty. With one reply in 50 stalled, its fourth answer is late for 0.0005% of lookups, against 0.026% for the fifth.
Both gains require returning on four answers. Four answers and five receipts share only two operators, and both could
be liars, so the freshness promise would fail. An unpaired client would have to wait for five replies too.

## Rejected details

- **Decoding each half at its own point.** Two liars can then choose errors that cancel for one half only. Both halves
  use the x^4 coefficient; `errors_cancel_for_both_halves_or_for_neither` checks every error pattern.
- **Locating liars from syndromes**, to avoid up to 21 decodes. The two halves' answers lie in different codes, so the
  work would depend on the half.
- **Sending three shares as seeds**, which would save 3/7 of the upload. Those operators would hold the generator's
  input rather than uniform symbols. Not built.
