# Row width

## Problem

A wider row means fewer rows: smaller shares, a smaller directory and larger answers. A square layout, where a share is
as large as an answer, minimises a warm lookup's bytes. A cold lookup also fetches the directory, one byte per row. The
default width is 1.4 to 1.55 times the square one. It has to meet:

- The byte budgets, for both directions and all operators: 240 KB warm and 350 KB cold at 1M x 1 KB; 650 KB and 850 KB
  at 2M x 4 KB.
- A cold p95 of at most 1 s at 2M x 4 KB, over a link with a 50 ms round trip and 12 Mbit/s.

All figures are from a release build from about commit 4a4c3bb, except where marked. Tables were created with
`--synthetic 1000000x1024` or `2000000x4096`, and `--row-bytes`.

## Bytes

Mean TCP payload per lookup in KB (1,000 bytes), TLS included, from `tpir bench --cold-share 0.3 --edits-per-hour 0`
on an uncapped link, with 82 to 163 lookups per width. Bold totals exceed the budget.

| Table | Row bytes | Rows | Directory | Warm up | Warm down | Warm total | Cold up | Cold down | Cold total |
|---|---|---|---|---|---|---|---|---|---|
| 1M x 1 KB | 14,784 (square) | 74,752 | 75 | 99 | 110 | 209 | 103 | 193 | 296 |
| | 21,888 (default) | 49,408 | 49 | 66 | 161 | 227 | 70 | 221 | 291 |
| | 26,112 | 41,344 | 41 | 55 | 191 | **246** | 59 | 239 | 298 |
| | 30,336 | 35,584 | 36 | 48 | 219 | **267** | 53 | 271 | 324 |
| 2M x 4 KB | 41,280 (square) | 210,688 | 211 | 278 | 297 | 575 | 281 | 531 | 812 |
| | 61,824 (default; traffic calculated) | 139,904 | 140 | 185 | 445 | 630 | 189 | 593 | 782 |
| | 86,592 | 99,968 | 100 | 132 | 623 | **755** | 136 | 721 | **857** |

The calculated line uses the real table's geometry and the other lines' protocol overhead. Row counts at 1M x 1 KB are
derived from the upload, and directory sizes from the row counts.

## Cold lookups over a slow link

The table is 2M x 4 KB, with no other load. Each operator has one 8-core virtual machine for scanning. A separate
machine runs a new `tpir get` process for each lookup, over an emulated link. Every lookup returned 4,096 bytes.

The widths 41,280 and 86,592 shared the scan hosts and were timed alternately. **The default was timed in an earlier
run, on other machines of the same size**, so small differences from it are not significant.

There were two link models. *Per sender* divides the download rate equally among the active servers, each with its own
queue. *At the client* caps the client's interface in each direction, which is closer to a phone's link.

### 50 ms, 12 Mbit/s

| Cap | Time until | Row bytes | Lookups | p50 | p95 | Maximum |
|---|---|---|---|---|---|---|
| Per sender | exit | 41,280 | 40 | 890 ms | 991 ms | 1,007 ms |
| | | 61,824 | 40 | 891 ms | 935 ms | 969 ms |
| | | 86,592 | 40 | 988 ms | 1,013 ms | 1,018 ms |
| At the client | exit | 41,280 | 20 | 866 ms | 927 ms | 928 ms |
| | | 86,592 | 20 | 892 ms | 1,011 ms | 1,011 ms |
| At the client | value on standard output | 41,280 | 20 | 765 ms | 805 ms | 864 ms |
| | | 86,592 | 20 | 761 ms | 820 ms | 821 ms |

### 150 ms, 1 Mbit/s

| Cap | Time until | Row bytes | Seconds |
|---|---|---|---|
| Per sender | exit | 41,280 | 6.0, 8.0, 8.0, 9.0, 15.0, 22.0 |
| | | 61,824 | 7.0 to 8.5 (6 lookups) |
| | | 86,592 | 9.0, 11.0, 12.0, 18.0, 18.1, 19.0 |
| At the client | exit | 41,280 | 5.0 (5 lookups), 6.0 |
| | | 86,592 | 8.0 (6 lookups) |
| At the client | value on standard output | 41,280 | 4.8, 4.8, 4.8 |
| | | 86,592 | 7.2, 7.5, 8.0 |

These figures include duplicate traffic. With the cap at the client, its interface sent 1.6 to 3 times the payload of
one lookup. With the cap per sender, the two lookups that were metered at 86,592 each received 2 MB. The link's MTU was
60,000 bytes, so one packet takes up to 0.5 s, and the client's TCP counters showed timeouts and spurious
retransmissions. Retries after the client's 10 s request timeout may contribute too; the two causes were not separated.
An MTU of 1,500 was not measured.

## Choice

Keep the default. It is the widest of the tested widths that meets both byte budgets, and has the smallest cold total
at both table sizes. It meets the 1 s target even when timed until exit.

- Wider rows exceed the warm budget, gain nothing at 12 Mbit/s, and take 1.5 to 1.7 times as long as square rows at
  1 Mbit/s.
- Square rows also meet the budgets and the target, and move 8 to 9% fewer bytes when warm. They upload 50% more. These
  links were symmetric, so they do not show what that costs on a slower uplink. The measurements do not separate the
  square width from the default in latency.

## Wrong guess

The first measurements timed the process, and clustered just above whole seconds. `tpir get` prints the value once it
verifies, then waits for the remaining answers, at most until the next whole second since its start, so that its exit
does not reveal when verification ended. At 12 Mbit/s and 86,592 bytes, the exit followed the value by 49 to 168 ms in
14 lookups. Measure the time until the output.

## Rules and constants of release 0.4.0

### A fixed row width

`--row-bytes N` fixes the row width, also for growth and later relayouts, until N is 0. Rows are wider only from the put of a
record that exceeds N until the first relayout after its deletion, or beyond 1,572,864 rows. If many records fill over a third of a row,
up to half of the matrix stays empty, so that each finds a row. Placement is by hash: one that still finds none, an estimated once in
1,000 doublings of such a table and more often if records fill over two thirds of a row, widens the rows by an eighth until the next relayout.
