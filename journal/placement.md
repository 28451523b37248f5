# Placement: fill against edit cost

Padding is scanned, so each point of fill is a point of lookup rate. Separator hashing pays for fill with eviction
chains, and every rewritten row is a delta on every scan server. Row counts below come from
`crates/owner/placement/examples/edit_cost.rs` with 1M records, and are deterministic. Times are from a busy shared host.

## How full

The sweep varied `SPARE_SLOT_FACTOR`, with the saturation limits raised to 0.995. Rows rewritten per insert:

| Factor | Fill, 1,024 B values | Mean | p99 | Fill, log-normal | Mean | p99 |
|---|---|---|---|---|---|---|
| 0.65 | 85.0% | 1.5 | 5 | 83.1% | 1.8 | 11 |
| 0.42 | 90.0% | 1.9 | 8 | 88.1% | 2.6 | 22 |
| 0.27 | 93.2% | 2.5 | 12 | 91.5% | 4.3 | 50 |
| 0.16 | 95.6% | 3.6 | 18 | 93.8% | 16.1 | 265 |
| 0.09 | 97.1% | 5.5 | 34 | 94.0% | 21.6 | 369 |
| 0.04 | 98.1% | 13.4 | 108 | 94.2% | 25.9 | 613 |

No single fill suits both distributions. A chain continues while it meets saturated rows, so the target is a
saturation instead: at most 0.68 at creation, with growth above 0.72. That gives 3.2 to 3.6 rows per insert for equal,
uniform, log-normal and bimodal sizes, at fills of 95.1%, 90.9%, 89.8% and 90.1%. Log-normal misses 90% narrowly.

Separators have 8 bits, not the 6 of the first design. Fewer signatures tie, the constant-time probe needs no
unpacking, and the cost is 12 KB of a cold lookup at reference size. Six bits were not measured.

## Row width

Share plus answer is `(r + 1/r)` times the balanced width, for a width of `r` times that. The byte budgets allow about
`r = 1.6`. `Geometry::choose` takes the width from 1.4 to 1.55 that wastes the least after whole records.

## Separators that rise

A row that loses a record takes back what it rejected, within 16 moves per removal. After eight complete turnovers of
an 8,000-record table, the mean separator was 227 of 255 and no row had been added.

Wrong guess: that every update should do this. After widening, many separators are lower than necessary, and an update
of equal size rewrote 9.0 rows. Such an update now moves nothing.

## The constant-time probe

32 probes each read the whole directory.

| Version | 1M x 1 KiB | 2M x 4 KiB |
|---|---|---|
| 512-byte chunks, conditionally assigned in memory | 96 us | 274 us |
| 128-byte chunks, accumulated in SSE2 registers | 54 us | 156 us |

The aim was 40 us. Wider vectors would need run-time dispatch in a crate without unsafe code, and fewer probes would
more often fail to place a large record: one that fills two thirds of a row passes only about one probe in three.

## Records that a directory change misplaces

A changed separator or an added row can map a record of an unpatched row elsewhere. `TableState` checks only patched
rows, so a planning bug of that kind was signed, and would have given a verified "not found". No such bug is known.

| Option | Result |
|---|---|
| Mirrors read the rows whose separators changed | Not built. It covers lowered separators only: a raised one or an added row takes records from any row. |
| Mirrors keep a planner | Not built. About 30 bytes a record and a table scan at each start. Rejecting a committed version also stops all edits, and a malicious publisher can simply delete the record. |
| The leader checks before it proposes (chosen) | `Planner::apply` already lists the rerouted records, and now compares their rows. A failure commits nothing. |

The check derives the rerouted records from the final directory, not from the rebalancer's list of source rows. Both use
`list_affected_items` and `list_remapped_items`, so a bug there is left to the placement tests, which check every row.
In one run of the placement tests, with tables in memory, it took 6 to 33% of the time to plan and prepare a version.
