# Node.js behind a NAT, on IPv6, and in bundles

## Forgotten connections

After a NAT dropped a client's flows without a reset, a lookup waited for the 10 s timeout of its requests. The Node.js transport sent no pings.

| Option | Result |
|---|---|
| Ping idle connections | Not built. It keeps a NAT's entries, but does not help after the NAT restarts or the address changes, and every idle client would load seven operators |
| Close after a missed ping | Not built. A ping waits behind uploads and behind a server's pause of 2 s. The Rust client therefore allows 7 s, and has this fault: with its established connections dropped, `tpir bench --rate 2` had 3 of 39 lookups time out at 10 s and a p95 of 6.6 s for the others |
| Repeat the request on a second connection | Not built. It doubles the uploads of a slow link |
| Close once a second connection has answered a ping first | Chosen. A paused server answers neither connection. The open requests fail, and the state machine repeats them as after a reset |

A second connection can also overtake a ping that waits behind an upload. The wait before it is opened therefore includes twice the time of the open uploads, at the best rate
that this connection has shown, or at a seventh of 100 kbit/s. A new connection has shown no rate, so a wrong verdict does not recur on its successor. The rate is not shared
between connections, because a liar could raise it by replying before it has read a request.

The slowest lookup in ms, after nftables began to drop the packets of the client's established connections. The cluster had two replicas and 20,000 records of 1 KB. It shared two
cores with the client, on a host with other load. The old version ran once for each row, between the second and third run of the new one.

| Client | 2dfb180 | Now |
|---|---|---|
| Idle for 3 s, then a lookup | 1,311 | 819, 720, 762 |
| A lookup at once | 10,167 | 1,100, 1,158, 1,084 |
| Idle for 3 s, then a search | 10,201 | 696, 788, 1,384 |
| Lookups in a closed loop | 10,233 | 673, 664, 1,184 |
| 40 lookups a second | 11,320 | 1,737, 1,930, 1,867 |

None was refused. The runs of over 1 s probably met a second forgotten connection, to the other replica; that was not traced. In the first row the old version had
other replicas to try. With one replica and a proxy as the NAT, an idle client's lookup took 680, 691 and 711 ms, and 214 ms if the proxy sent resets.

Over the emulated link, five connections each sent 16 KB and received 32 KB at once, twice. No request failed and no further connection opened at 0.1 Mbit/s with a round trip of 300 ms,
at 0.75 Mbit/s with 150 ms, or at 10 Mbit/s with 600 or 1,200 ms. That link loses no packets, so loss is untested: the kernel lacked `netem`, and a token bucket on loopback gave no result within 60 s for either version.

**Wrong guess.** The first version compared the byte count once every 250 ms, which seemed precise enough. It noticed the silence up to 250 ms late, and the wait that follows grows with the request's age, so it
took 1,045 ms. Polling every 50 ms takes 660 ms.

**Limit.** A connection that has carried only heads has shown no useful rate. If it is forgotten just before a share of over 9 KB, that request still waits for its timeout or a resend.

## The same fault in the Rust transport (K43)

| Option | Result |
|---|---|
| The rule of Node.js | Not built. It is portable, but needs the age and size of every open request on the relay's hot path, and each pause of a server would cost a TLS handshake for each connection |
| `TCP_USER_TIMEOUT` of 1 s | Not built. It also ends a long transfer during a gap in radio coverage |
| Close if the kernel retransmits, nothing has been acknowledged since the connection was idle, and a new TCP handshake succeeds | Chosen. A paused server's kernel acknowledges, so it gets no probe. No request has made progress, so none loses any |

The slowest lookup in ms of `tpir bench --rate 2 --duration 10`, whose established connections nftables dropped after 6 s. The cluster and the generator shared two cores of a
busy host, in the dev profile. The three clients ran alternately.

| Client | Slowest lookup |
|---|---|
| 2dfb180 | 9,237, 8,189, and 10,004 with 6 refusals |
| Direct | 740, 747, 544 |
| Through relays | 557, 585, 527 |

**Limits.** It needs `TCP_INFO`, which the transport reads only on Linux. A connection that is dropped in the middle of a transfer, or behind a proxy that still acknowledges, waits for the
ping as before. Editors use the same code, and were not measured.

## IPv6

Node.js 20 forms `:authority` from the URL's host without brackets. The authority is now the constant that the Rust client sends. The endpoint is no longer parsed as a URL, which refuses a zone (`[fe80::1%eth0]:7702`).

## Bundles

A bundler moves the package's scripts away from its worker and its module.

| Option | Result |
|---|---|
| Tell users to keep the package external, or to pass paths | Not built. A single-file deployment has no `node_modules` |
| Carry both as strings in every entry point | Not built for browsers in production, whose download would be 740 KB of script instead of a module of 553 KB, before compression |
| Carry them in Node.js, and in browsers under the `development` condition | Chosen. Vite's production build is as large as before |

Before the change, the development servers of Vite 5.4, 6.4 and 7.3 failed, and that of 8.4 worked. All four work now, and all four production builds worked before and after. The test uses Vite 7 because it can fail.
The archive has the module twice, so the test's limit of 280 KB now applies to the compressed production build.

## Rules and constants of release 0.4.0

### Node.js

It reads no file of the package, so an application can bundle it as ESM or CommonJS, which adds about
800 KB.

If a connection with an open request receives nothing for 250 ms, the Node.js client pings it, and later opens a second one. It closes the
first only if the second answers sooner. A lookup thereby takes about 1 s after a NAT has forgotten its connections, and a slow link or a paused
server loses no request. A browser manages its connections itself.
