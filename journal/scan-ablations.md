# What each scheduling feature of the scan server gains

## Problem

Stripe rotation, scan thread niceness, the I/O poll delay and load balancing had no separate figures. Each variant of
`experiments/scan-variants/variants.patch` disables one. [circular-scan.md](circular-scan.md) has the commands and the
method: commit b0d5a58, 200,000 x 1 KB, 32-vCPU Zen 3 with AVX2, every answer checked, none wrong. Cells list p50/p99 in
ms for three alternated rounds. "shed" means that at least 1% was refused.

## Rotation, niceness and poll delay

Each operator has one server with five scan threads, so 35 scan threads and the generator compete for 32 vCPUs.

| Lookups/s | `product` | `no-rotation` | `no-niceness` | `no-poll-delay` |
|---|---|---|---|---|
| 20 | 15/25, 13/28, 13/27 | 14/22, 14/24, 14/25 | 14/24, 13/19, 14/23 | 14/22, 13/23, 13/22 |
| 2,000 | 20/30, 16/24, 17/24 | 39/79, 40/75, 46/99 | 22/34, 21/35, 21/32 | 17/25, 19/32, 18/28 |
| 3,000 | 25/39, 19/29, 25/42 | 77/184, 61/170, 93/328 | 25/38, 25/38, 27/42 | 21/31, 24/39, 22/35 |
| 4,000 | 37/58, 33/62, 32/54 | 135/302, 78/223, 126/405 | 33/50, 34/55, 35/56 | 30/44, 47/88, 34/55 |
| 4,400 | 62/138, 37/63, 40/63 | 261/561, 103/237, 107/294 | 36/65, 45/77, 35/56 | 33/59, 59/104, 48/72 |
| 4,800 | 64/108, 43/76, 46/99 | 380/700, 218/394, 86/202 | 38/61, 56/91, 46/71 | 51/85, 87/128, 52/83 |

Up to saturation, on a second machine:

| Lookups/s | `product` | `no-niceness` | `no-poll-delay` |
|---|---|---|---|
| 4,500 | 80/136, 53/86, 54/80 | 71/95, 60/91, 45/73 | 87/203, 79/145, 59/105 |
| 5,200 | 176/283, 124/246, 92/152 | 161/355, 107/173, 67/105 | 170/275, 208/325, 106/155 |
| 5,800 | 453/726, 181/241, 217/341 | 511/shed, 255/435, 156/218 | 382/540, 282/509, 166/349 |
| 6,400 | 450/shed, 430/553, 290/819 | 498/shed, 325/470, 325/755 | 436/shed, 490/shed, 403/565 |
| Highest stage with p99 <= 250 ms | 4,500, 5,800, 5,200 | 4,500, 5,200, 5,800 | 4,500, 4,500, 5,200 |

- **The extra rotating stripe** is the only large gain. Without it the p99 is 2.0 to 7.8 times higher in the loaded
  stages above. A query needs every stripe, so without rotation the thread with the least CPU time sets the latency.
  A host with a core for every thread should gain less; that was not measured.
- **Niceness** has no gain that these runs resolve. Without it the p50 is 2 to 5 ms higher at 2,000 lookups/s, and lower
  in five of six pairs at 4,500 and 5,200.
- **The poll delay** lowered the p99 in all three pairs at 4,500 lookups/s, but the neighbouring rates go both ways.
  Its gain is also within the variation between rounds.

The guess that niceness and the poll delay each raise the peak is therefore unconfirmed for unsharded servers. Neither
was ablated with several shards, where a query causes more messages, nor on GFNI.

## Replicas that differ 2x in speed

With `--replicas 2` and `UNEQUAL_REPLICAS=1`, each operator has one replica pinned to two vCPUs and one pinned to one.
Two mechanisms balance them: clients follow advertised weights, and a server forwards to a less loaded replica.
`no-weights` advertises equal weights, which is also how browsers choose. The generator draws an endpoint for every
request, which is the best case for weights.

| Lookups/s | `product` | `no-forwarding` | `no-weights` | `no-forwarding+no-weights` |
|---|---|---|---|---|
| 2,000 | 39/70, 31/42, 30/52 | 31/48, 33/66, 33/54 | 53/101, 49/104, 44/73 | 48/221, 44/65, 43/181 |
| 2,800 | 48/103, 40/62, 42/73 | 40/70, 44/91, 41/59 | 62/95, 61/109, 57/76 | 89/207, 75/126, 66/145 |
| 3,500 | 80/110, 67/95, 54/89 | 64/127, 61/98, 48/65 | 78/120, 69/92, 61/84 | 137/218, 180/343, 94/148 |
| 4,200 | 165/281, 78/104, 67/97 | 74/203, 64/143, 58/77 | 121/176, 92/149, 84/126 | 329/shed, 401/shed, 240/520 |
| 4,800 | 158/209, 99/142, 92/148 | 182/277, 119/162, 119/163 | 201/282, 166/327, 107/152 | 462/shed, 424/shed, 379/shed |

Without either mechanism the highest stage within 250 ms is 3,500, 2,800 and 3,500 lookups/s. Forwarding alone raises it
to 4,200, 4,200 and 4,800, and weights alone to 4,200, 4,800 and 4,800. Added to weights, forwarding lowers the p99 by 9
to 25% at 4,800 lookups/s, but raises the p50 in all six pairs at 3,500 and 4,200. Both stay, because forwarding is the
only mechanism for clients that do not follow the weights.
