# Limits on a relay's clients

## What one client could do

These were found by reading the first relay, and the figures are calculated. Each change has a test that fails without it.

| Attack | Cause | Change |
|---|---|---|
| 40 open queries of a few KB take all 1 GiB of `max_query_memory_mib` | The relay reserved twice the claimed `answer_bytes`, up to 13 MiB | The sizes must be those of a recent manifest |
| Padded ciphertexts of 770 KB fill an operator's 128 MiB send queue | The only bound was that of the largest possible table | The same check |
| One client holds all credit or memory with honest queries | First come, first served | A client gets more only while it holds no more than would stay free |

## Fair shares of credit

| Option | Result |
|---|---|
| Only a rate limit | A default that allows a carrier's NAT exceeds the capacity of a small deployment |
| A rate that follows the credit | It refuses a large client while the operators are idle, and needs their `max_backlog_ms` |
| Count a client's open requests in the handler | My first design, and wrong: a reset stream ends the handler, while its shares hold the credit until they are answered |
| Hold one count for each client until all replies arrive | An operator that never replies would lock the client out of all seven |
| **Count on each link, beside the credit** | Chosen. The link's lock is already held, and two operators still cannot shed a lookup |

None of the losers was built. The threshold is the free credit instead of a fixed half, so that two clients cannot take everything.

## The table of clients

`governor`'s keyed store is a sharded hash map that grows with each address until it is swept, and IPv6 addresses cost nothing. A
bounded cache takes a lock, and a flood of addresses evicts the limited clients. The relay gives `governor` a fixed array of atomics
instead: one hash and one compare-and-swap for a request. The price is that colliding clients share a limit.

In one profile of a relay behind nginx (200 lookups a second from one public address, dev profile, a loaded host), the functions of
the limits and every SipHash function of the process had about 1% of 11,000 samples. It does not measure contention at full load.

## Behind nginx

- nginx stores an expiry in whole seconds, so `s-maxage=1` lasts up to 2 s, and a client waits only 1.5 s for a view above its floor.
  The sample puts the current second into the cache key.
- HTTP/1.1 closes a connection whose request body is unread. The relay therefore discards the body before a 429 over HTTP/1.1.
- `ServeDir` opens and reads a file on a blocking thread for each request. The page is small, so the relay keeps it in memory.
