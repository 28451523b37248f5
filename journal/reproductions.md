# Which reproduction scripts stay

`reproductions/` had 28,000 lines and ten fixtures, and CI ran one script. A script that never runs proves nothing about today's code.

## Options

| Option | Verdict |
|---|---|
| Run all of about 390 scripts in CI | Rejected. Most take up to a minute and a cluster each, many check a latency, and nearly all repeat a test that CI has |
| Delete every fixed bug's script | Rejected. Nineteen fixes had no other test, or one that covers only a part |
| Rewrite the seven random checkers, 1,900 lines, as scenarios of the Rust harness | Not done. The harness's proxies cannot cut single links, and it has no browser or Python reader |
| Keep the scripts that add something, on one fixture, and name each other fix's test | Chosen |

## How the tests were chosen

A model developer took each fix's test from its page in `bugs/`, and read the search tests' cases against the bugs' terms. The table's check
verifies that each exists and is not ignored. They were not run again without their fixes. A script stayed where that page says that only the
script covers a part, where the unit test does not reach the changed call (F402, F403, F404), or where a reviewer had found the test less strict
(F761). `untested` records the rest.

## The ported scripts

On two shared cores, with the dev profile:

- On release 0.3.0, the scripts of F134, F402, F403 and F404 show their bugs. F324's set-up does not hold there.
- F521's last read raced with the handover that it tests, so it now accepts that handover.
- F936's script deletes the files that release 0.3.0 did not create, instead of needing that release.
- F642's script upgrades all nodes at once, since nodes of 0.3.0 no longer run beside current ones.
- K26's script did not show its bug in five runs, nor did the original in one.
- K27 had two scripts for the same case, and keeps one.

## What CI runs

CI takes only scripts whose limits are tens of seconds above their usual times, and two checker runs that allow refusals. The other
checker runs count a refusal or a slow recovery as a violation, so they belong to the fault campaign and its idle cores.
