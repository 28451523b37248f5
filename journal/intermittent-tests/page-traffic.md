# The page's traffic test failed and then hung CI

CI printed `not ok test/page-traffic.test.ts` after 90 s and then nothing for 50 minutes. The reporter kept errors for the end, so the error was lost.

## Cause

The test ran two visits at a time in one browser. Firefox's `browsingContext.create` waits for the previously selected tab, and fails with
`DiscardedBrowsingContextError` if that tab closes meanwhile. `Visit.create` had started its server by then, and had not yet registered the hook that stops it,
so the process never ended. `node --test` reports files in order, so the later files printed nothing either.

| Experiment | Result |
|---|---|
| Two loops that only open, load and close tabs | Firefox: 4 of 81 openings failed. Chromium: 0 of 100 |
| One such loop in Firefox | 0 of 127 failed |
| One loop that opens a tab while the previous one navigates | 0 of 107 failed |
| The test as it was, on 4 and 8 busy cores | 0 of 13 runs failed |
| The same, with one visit's close delayed until the other loop opens its tab | 3 of 3 runs printed `not ok` and hung |
| The same, with a forced error during a visit | 2 of 2 runs printed `not ok` and ended |
| The same, with a forced error while the other loop opens its tab | It printed `not ok` and hung |

The error in CI is unknown, so the cause is inferred: it is the only failure that was seen, and it gives the same output and the same hang.
No visit showed a request that waits for the drawing.

## Changes

- The two browsers now run concurrently, each with one visit at a time. The visits and the assertions are the same, and so is the duration.
- The undisturbed visit waits for the deferred code, the search module and the last prefetch, for which it had only a fixed delay. A failure lists the visit's requests.
- `web/scripts/run-tests.ts` replaces `node --test`. Each file's process exits after its last test or is killed after 15 minutes. The runner then kills
  its process group, and every process whose arguments name its own temporary directory, since clusters and browsers leave that group. Failures are printed
  at once and again at the end. `web/test/file-runner.test.ts` tests the runner.

`node --test --test-force-exit --test-timeout` was not enough: it leaves detached clusters and browsers running, and holds back the output of later files.

## Wrong guesses

The first was that the second loop outlives the failed test and leaks its visits. It closes them itself, unless it fails too. The others were a race between
the held reply and the client's probes, and a refusal of the first view. The timelines of 260 visits had no failure of either kind.
