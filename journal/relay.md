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

The browser module grew from 243 to 309 KB gzipped, with ML-KEM, HPKE, X.509 and the relayed state machine. The test's limit on an
application's bundle went from 280 to 330 KB.

A relay that sheds a connection during its handshake looks unreachable, since a browser cannot tell a reset from a dead host. Those readers
try the other relays and then go direct, where operators shed them before any relayed query.

## Wrong guesses

- That a client should try three relays whatever their number. With one relay below the floor, it waited for that relay's timeout three
  times before it went direct. The simulation found this.
- That status 404 could say that a relay lacks a part. Native clients replace a connection after a 404, because it suggests the wrong
  server, so the reply is 410.

## Not yet tried

- The KEM from aws-lc in servers. The `hpke` crate opens a query in about 138 µs on a loaded host.
- Checkpoints that every relay chooses alike, so that a browser's cached directory is valid at any of them.
- Resending when a later query on the same link has been answered, instead of after a timeout.
- Fewer copies of an answer, and one runtime for each core.
