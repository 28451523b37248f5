# A link in 2.5 s and a tap in 0.7 s on a slow phone

## The floor

Slow 4G carries 193 KB/s of payload down and 90.5 KB/s up, with a round trip of 150 ms. The sizes are those of 2M x 4 KB of text.

| Step of a link | Bytes | Time |
|---|---|---|
| TCP, TLS and the page: three round trips | 2 KB up, 12 KB down | 500 ms |
| The request for everything that the page names: one round trip | | 150 ms |
| The view, the seven keys and the directory | 71 KB down | 370 ms |
| The script, and the code that verifies and seals | `C` down | `C` / 193 KB/s |
| Five sealed masks, and one round trip. The dictionary (23 KB) and the renderer (52 KB) fit in the idle downlink | 41 KB up | 600 ms |
| The row | 25 KB down | 130 ms |
| **Five round trips, without any computation** | | **1,750 ms + `C` / 193 KB/s** |

With 100 ms for the scan, the sealing and the decoding deadline, 2.5 s leaves `C` = 125 KB. At the start it was 345 KB gzipped.

A day later the code is cached, but the keys and the directory are new. The view names them, so they follow it by a round trip: 1,900 ms, or
1,750 ms if the page named them. Only an upload during the directory's download could reach 1.5 s.

| After the click | Up | Down | Slow 4G | 12 Mbit/s, 5 up, 50 ms |
|---|---|---|---|---|
| A tap with five masks | 41 KB | 25 KB | 730 ms | 135 ms |
| A tap with two | 16 KB | 25 KB | 460 ms | 95 ms |

After 4 s without traffic both ends restart slow start with 14.5 KB, which adds up to a round trip in each direction.
