# Client CPU time

## Problem

The targets are 0.5 ms per lookup and 2 ms with two liars. The load generator also shares its cores with the scan. All
figures are from a shared host with a load average of 40 to 200 on 32 cores.

## Method

The first measurements used `tpir bench` on a real reference cluster: 0.56 to 0.87 ms warm, 0.73 to 1.38 ms with two
liars, and 7 to 9 ms cold. The scan servers were starved, so seconds of lookups were outstanding, and the largest
profile entry was the kernel clearing new pages. Cold lookups also moved 380 to 430 KB there, above the 350 KB budget,
probably because scheduling delays triggered directory hedges. `examples/lookup_cost.rs` removes the scan instead: every
answer for an empty table is zero.

## Profile

The arithmetic of a warm lookup takes about 70 µs. The rest is flat: a third of the total in the kernel, 7% in
`memmove`, 5% in AES-GCM, and hyper, h2 and tokio in entries below 1%. A cold lookup adds seven TCP and TLS handshakes,
each with a key exchange and two Ed25519 verifications.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| Decode by additions that the public weights select, not masked products | 1.0 x the time to verify | 0.67 x (7 µs) | Yes |
| Yield before a small write, so that HEADERS and DATA share a system call | 0.43 ms (0.39 to 0.51) | 0.34 ms (0.33 to 0.38) | Yes |
| The same, 16 concurrent lookups | 0.41 ms (0.33 to 0.44) | 0.39 ms (0.35 to 0.44) | |
| The same, cold | 3.9 ms (3.4 to 4.3) | 4.2 ms (3.8 to 4.5) | |
| Run-time AVX-512 dispatch of the directory probe, with `multiversion` | 32 and 47 µs | 16 and 13 µs | No |

The write figures are six alternating runs each. The dispatch would save about 5% of the client's time and under 1% of
a lookup's total, which does not justify another dependency in constant-time code.

## Wrong guesses

- One request was assumed to be one write. `strace` showed about 14 per lookup: hyper queues a body only after the
  connection task has opened the stream, and that task flushes at once.
- Listing X25519 first was assumed to make it the only key share. By default rustls also generates one for the first
  post-quantum group, so each cold client computed and uploaded seven ML-KEM keys that the servers ignored.
