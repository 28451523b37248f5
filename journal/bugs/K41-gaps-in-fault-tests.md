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

## Browsers, prefixes and forgeries

`reproductions/faults/random_faults_and_forgeries.py` adds these to `random_faults.py`, so the harness's seeds keep their schedules. A second cluster
with the old key signs versions above every genuine one, and nftables redirects a faulty operator's ports to it.

Each check failed on a build that was broken on purpose:

| Planted bug | Reported as |
|---|---|
| The browser client caches records | Versions that go backwards |
| The publisher ignores prefixes | 200 instead of 403, and wrong values |
| It accepts a replaced token | 200 instead of 401 |
| Readers ignore a retirement | A forged answer |
| Nodes ignore it | Mirrors with a forged version |

The last was first **missed**. Forgeries lasted at most 35 s, and a mirror waits 60 s for a snapshot that only two sources demand. The first now lasts 70 s.

`random_faults.py` also passed if one of its threads ended with an exception. That is now a violation.

## Not covered

The browsers run the package, not the page, and without TLS. The key is retired before the faults start; `random_owner_procedures.py` has forgeries that precede it.
