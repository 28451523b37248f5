# Editing commands at size

One run each, on titled text tables of 1 KB records with default settings and a value limit of 8 KiB. All 17 processes were
development builds on a few cores that other tests also used, so the times are no benchmark. After each step but the bad import,
an export had the checksum of the expected table.

| Step | 200,000 records | 1 million |
|---|---|---|
| First import of 1,500 rows by a credential with a prefix | 13 s | 9 s |
| Export | 2 s | 7 s |
| A release that changes 99% and deletes 1% | 109 s | 360 s |
| Its revert | 143 s | 716 s |
| A bad import: the undo of that revert, or 100,000 changed rows | 95 s | 154 s |
| Restore with `--keep-edits-after`, keeping one `put` | 190 s | 434 s |

The larger revert counted 2,015 records as "already as before", probably because one page was repeated.
