# The relay

## Problem

On one 32-core host, warm clients reached 16,000 lookups a second at p99 <= 250 ms, and new browsers 2,000 to 2,500. Real readers are new
browsers. Five handshakes cost more than the scan, a phone downloads five rows to keep one, and every reader finds dead hosts alone. A
[prototype](../experiments/relay-probe/README.md) without edits, signatures or admission served 6,000 to 7,500 a second through a relay.
[docs/relay.md](../docs/relay.md) describes what was built. This entry has the choices that the design left open.

## Choices

None of these was decided by a benchmark unless it gives a figure.

| Choice | Rejected | Reason |
|---|---|---|
| A link is raw frames on mutual TLS, chosen by ALPN at the scan server's usual port | HTTP/2 streams | A link needs messages from the server (heartbeats, credit, statuses, keys), and one write for a batch of queries. It needs no new port or firewall rule. |
| A full query is seven requests with one operator each | One request with a streamed reply | A proxy or CDN may buffer a streamed reply, so two silent operators would hold back five good answers. The requests share the connection. |
| Announcements are signed by the mirror's node key, and verified as X.509 with `rustls-webpki` | A raw key that the CA signs | Operators need no new key or step, and revocation works as for every node. It costs bytes in the browser module. |
| Browsers fetch parts by hash, and native clients get them inside the first view | Always inside the view; always by hash | A browser's cache and a CDN can keep parts, which is worth a round trip. A native client has no such cache. If a relay lacks a part, as one behind a load balancer may, the client asks for the complete view. |
| Keys rotate at multiples of ten minutes on the wall clock | Ten minutes after each mirror's start | The list of seven keys is one part, which then changes once in ten minutes instead of seven times. |
| A refused reader goes direct with a probability of 1/32 for each consecutive refusal | After a fixed count | A fixed count sends all steady clients to the operators at the same moment of a real overload. |
| The benchmark asks for stalls and corruption in a header that relays refuse by default | A proxy on every link | Links are mutual TLS, and a proxy for each would take cores from the measured host. |
| The audit asks all seven operators for the five masks, and takes a line with four answers | The probe's bisection | Bisection convicts any number of liars, in about 13 sequential rounds. The relay only advises, and lookups need five honest operators anyway, so one round is enough. |
| The page reads `Date` from a `HEAD` request to its origin | The device's clock | A phone that is two minutes ahead would always go direct, and one that is behind would accept expired announcements. |

## Costs

The browser module grew from 243 to 309 KB gzipped, with ML-KEM, HPKE, X.509 and the relayed state machine. Declared formats, the
new search rules and the review's fixes brought it to 317 KB. The test's limit on an application's bundle went from 280 to 340 KB. Building
the sealing crates with `opt-level = "z"` made the module 2.5 KB larger.

## The baseline, and its collapse under overload

**Commit dfe121a2 is the smallest whole version, and the baseline for tuning:** the Rust client, relays, stalls, edits and every answer checked.

The first timing was on an idle 32-core host without GFNI, with 1M x 1 KB of text, new browsers and stalls, in three alternated runs. That
host serves about 2,000 lookups a second. At 3,000 offered, 2dfb180 served 1,801 to 2,159 a second, and the relay 679 to 778. No answer was wrong.

| Cause | Change |
|---|---|
| Credit came from the replica's weight, which falls with the square of a pass beyond 50 ms. A 120 ms pass left a sixth of it, so batches stayed small and a lookup took 13.7 ms of scan time instead of 4.7. | Credit comes from the cost of a query alone, and covers at least one memory-bound batch. |
| At the edge of their credit, one or two operators were full at any moment. Readers were told `failed`, tried another quorum, and then sent full queries. | Credit is a backstop. The relay sheds earlier, by the third-largest backlog, and an operator counts as overloaded from 60%. |
| The relay shed connections by resetting them. To a browser that is a dead relay, so it opened five more connections to the operators. | The relay completes the handshake and replies 429, while its own threads have time for that. |

The three were measured only together, on ten busy cores with the AVX2 kernel, in one run each: at 700 offered, goodput rose from 260 to 617 a
second. At 1,500 the generator itself ran 0.4 to 0.8 s late, and both paths collapsed: 168 a second relayed, and 144 direct.

On the idle host they raised goodput at 3,000 offered to 2,256 to 2,366, against 1,795 to 2,232 for 2dfb180, and p99 at 2,000 a second was 186 to
198 ms. [The performance page](../docs/performance.md#relays) has the table. Nothing has been tuned yet. Of the 12.8 ms that a lookup costs the
host, the scan takes 5.4 and the generator 3.9, so without GFNI the relay alone cannot double the peak. In a profile on a GFNI host, X25519 in
`curve25519-dalek` took over a quarter of the operators' I/O threads, and curve arithmetic about a third of the generator.

Two amplifiers remain. A relay whose own threads are late still resets connections, and those readers go direct. And when operators need
seconds for a pass, a client takes its relay for silent after 2.5 s, and repeats the lookup at the other relay and then directly. The test of the
device emulator showed this: on two busy cores it failed three times of three through relays, and once of three directly. It keeps the direct path.

## The independent review

A reviewer who had not written the code found no leak and no wrong answer, and eleven ways to a refusal or a weaker limit.

| Finding | Change |
|---|---|
| An announcement could expire at any later time | At most 180 s ahead |
| One relay's refusal paused every relay, also if it came from a probe of a failed one | Each relay has its own pause |
| Two silent liars at a version that two honest operators lacked made the relay wait 10 s | Another quorum may be at any version |
| Two operators that refused everything stayed preferred | Failed queries are sampled too |
| Two operators could fill the relay's memory with unanswered full queries | An eighth of it for each |
| Tiny queries could claim all of that memory | [Sizes must match a manifest](relay-limits.md) |
| Without the fallback, a client stayed on a rival root chain | Announcements of another document make it read the relay's chain |
| A damaged cached part disabled the relay in that browser | It counts as missing, so the client asks for the complete view |
| Native clients accepted a revoked relay | They check revocations |
| Wrong clocks at mirrors stop relays, and no page said so | Documented |

## Wrong guesses

- That a client should try three relays whatever their number. With one relay below the floor, it waited for that relay's timeout three
  times before it went direct. The simulation found this.
- That status 404 could say that a relay lacks a part. Native clients replace a connection after a 404, because it suggests the wrong
  server, so the reply is 410.

The tuning is in [relay-cpu.md](relay-cpu.md) and [relay-routing.md](relay-routing.md).
