# K40: tests that had never run, or not on two cores

## Found by

A model reviewer of release 0.3.0.

## Change

`scripts/test` runs the labelled searches with the real data, and `scripts/test-large` the ignored models and simulation.

## Two cores

The Rust tests of commit f74728f ran once, one at a time on two cores of a busy host, in about 45 minutes of test time. Two failed, and later
commits had already addressed both:

| Test | Cause | Commit |
|---|---|---|
| `revert_and_restore_undo_a_release_and_keep_a_later_correction`, always | A restore no longer listed reverts | 45d9e05 |
| `readers_avoid_liars_that_other_readers_have_reported`, in 3 of 7 runs | After F88 and K17, too few readers reported a liar | f3a2b93 |

Neither was repeated on two cores. One model, which has since moved to `scripts/test-large`, was stopped before its end.

The 198 web tests of commit 216304b passed on two cores of a busy host, in 559 s.

The Python and Kotlin tests passed once on two reserved cores, with their cluster.

## The overload simulations with other seeds

At commit 685eecdc, the controller's two tests passed with each of seeds 1 to 30. Of the client's three, one failed with three of seeds 1 to 10:

| Seed | Readers and load | Result | Limit |
|---|---|---|---|
| 3, 4 | New, three times the peak | Goodput of 89.96% and 89.79% | 90% |
| 10 | Warm, 1.2 times the peak | p99 of 427 ms | 420 ms |

The tuning thus hides no collapse in these runs, but the limits lie within the variation between seeds.

## Still open

That test passes only with some seeds. Its limits were not widened, nor the constants tuned again. `overload_still_misses_its_limits_with_other_seeds`
is the expected failure, which `scripts/test-large` runs. The documentation tests have not run on two cores.
