# Connections that never close

## Problem

Release 0.1.0 rejected connections at `max_connections` and closed idle ones after 60 to 120 s. Browsers do not close,
so the default of 20,000 admitted only 170 to 330 new readers a second. The load generator hid this: its cold clients
closed after their lookup. A client that withheld its HTTP/2 window also kept its reply in memory for ever.

## Eviction

Only the last option was built. The others were rejected by calculation.

| Option | Verdict |
|---|---|
| A larger limit | 15,000 readers/s need 1.8M connections and 85 GB for each operator. |
| A shorter idle timeout | It would have to be 1.3 s at that rate, and would cut slow readers on an empty server too. |
| Close after each query | A search is several rounds and a visit adds a guide, so each would pay a handshake. |
| Least recently used | Under load, the longest idle connection is the slow phone that is still downloading a directory. |
| Never evict between a head and a query | A client that queries only five operators leaves two such connections, and those would fill the table. |
| Order by a deadline | Chosen. After a query the deadline is now; otherwise it is `read_timeout_seconds` ahead. Only a full table evicts before the deadline. |

Eviction starts at 7/8 of the limit with HTTP/2's two-step GOAWAY, which loses no request in flight. A phone that has
left the network never acknowledges it, so a full table closes the oldest such connection at once. A semaphore covers
each socket until its task has ended, which keeps the descriptor count bounded when accepting outruns closing.

The order depends on request paths and times only, which are independent of the key.

Connections in the first 2 s of a handshake or with an open request are never evicted: under overload, each new connection would
otherwise destroy the work done for an earlier one. A client that opens `max_connections` sockets and trickles request
bodies can therefore still fill a server. That needs a limit for each address, which belongs in a firewall.

## Write timeout

| Measure of progress | Verdict |
|---|---|
| Bytes written to the socket | Pings and other requests would keep an unread reply alive. |
| A deadline for the whole reply | Fails an export, or a directory on a slow link. |
| Release of each chunk | A reply is often one chunk, so a slow reader looks stalled. |
| `Buf::advance` on each reply's chunks | Chosen. hyper calls it as the HTTP/2 and TCP windows allow, for both HTTP versions. |

**Wrong guess:** 30 s was first the default for every role. The publisher already let an export pause for 120 s, so that
would have broken `tpir export | less`. Publishers default to 120 s.

## Measurements

`tpir bench --browser` for 10 s on 2,000 x 1 KB with `max_connections = 100`, one run each. The new servers are the
dev profile, and the 32-core host had a load average above 100, so only the counts are meaningful.

| Servers | Refused at 50/s | Refused at 200/s | Operator 1: rejected / evicted |
|---|---|---|---|
| 0.1.0 | 370 of 470 | 1,801 of 1,950 | 12,646 / 0 |
| With eviction | 0 of 484 | 0 of 1,950 | 0 / 2,260 |

On 100,000 x 4 KB of text, 1,876 idle connections added 88 MB to a scan server, or 47 KB each. The generator needs about
45 KB for each. Neither was reduced, and the CPU time of an eviction was not measured.

## The generator's browsers

A real public certificate cannot be had for a test host. The benchmark chain is signed by the operator's own CA, so
`client.toml` suffices to verify it. It has a P-256 key and padding, which match a public chain in the server's costs:
the signature and the bytes. The generator verifies one signature where a browser verifies two. Its second certificate
is unused, because an operator's CA may not issue intermediates.

After a graceful eviction the client closes first: 95% of the `TIME_WAIT` sockets were the generator's. With Linux's
28,232 ephemeral ports, that allows 470 connections/s to one remote server unless `tcp_tw_reuse` is 1 (calculated).

Edits on an imported table used to write random bytes, which would spoil a compressed table. They now copy passages
from sampled records. Updating imported records in place was rejected: an interrupted run would leave wrong text in a
real guide, and an update of the generator's own record changes a row in the same way. The edits have no titles, so they
do not exercise the search index.

## Slow uploads

4,260 connections that trickled request bodies into each of three servers filled `max_buffer_mib`, and every reader was
refused. The read timeout bounds each pause, not the upload. Unread replies and busy connection slots had the same fault.

| Option | Verdict |
|---|---|
| A minimum upload rate | Rejected: it drops a phone in a tunnel when the server has memory to spare |
| Evict the oldest request | Rejected: a slow phone's request is older than one that an attacker renews |
| **When memory or slots are short, evict by bytes held over bytes moved per second** | Chosen |

The ratio is the time that a connection needs to turn over its memory. One of a phone's five connections at 20 KB/s scores
3 to 10 s, and a trickling one thousands. Only scores above 5 s are evicted, highest first, a quarter of the memory at a time.
The evicted bytes return to the budget at once, so the request that found it full succeeds. Both tests in
`slow_clients.rs` fail on df4192e.
