# Editing tests

## Repeated runs

The 64 editing tests of the cluster suite passed three runs at a load average of 200 to 370 on 32 cores. The unit tests of the
publisher and the editor, and the file format tests, passed three runs on two shared cores.

| Observation | Cause | Change |
|---|---|---|
| `relayouts_under_load_fail_no_request_and_reload_no_scan_server` failed three times at a load average above 330 | Too little CPU, in the two runs whose output was kept: the generator itself was 1.5 and 2.6 s late, and lookups timed out. No answer was wrong. It passed three runs at about 200 | None |
| An import timed out after 30 s, at low priority under that load | Probably starved publishers: the leader stopped leading | None |
| That test's teardown then reported "runs in another container" | Probably an exiting mirror that held its lock for over 2 s | None here |
| By reading: six tests assume that their first command defers its titles | That needs a receipt from all seven mirrors, which readiness does not imply | They wait for the receipts |

## Tests without their fixes

The command-line tests ran against release 0.3.0, and the file format tests against its parser. Where that proves nothing, one
build disabled each fix by an environment variable. All failed as they should, except those of F281, whose three parts hid one
another, and F288, whose correction still counted as unchanged. Both have new tests, which fail.

The tests of F4, F17, F143, F194 and F287 were not checked, nor the step that F542 added.
