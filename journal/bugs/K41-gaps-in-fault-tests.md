# K41 and K39: gaps in the fault tests

## Found by

Model reviewers of release 0.3.0.

## Change

The harness accepts only a gap in the history that a fault explains (K39). Four scenarios were added, in seeds 126 to 137, so the earlier seeds
keep their schedules.

| Scenario | Fault |
|---|---|
| `torn-writes` | Every node loses power. Each unsynced sector and length is old or new at random, and unsynced creations, renamings and deletions are undone |
| `earlier-group` | F20 |
| `duplicate-index` | F93 |
| `foreign-history` | F21. The replica must exit, and the owner then removes the file |

`reproductions/faults/random_faults.py` partitions scan servers from each other. `retirement.rs` and the scripts of F95, F241 and F246 to F248 cover
forgeries.

Three schedules of `torn-writes` after a relayout and after disk faults passed. In them, a deleted table returned 48 times, whole. A partly deleted
directory is not simulated.

## Still open

No schedule of random faults has browsers, credentials with prefixes, or forgeries.
