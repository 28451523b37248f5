# The page and search

| Test | Cause | Change |
|---|---|---|
| Two tests of refusals in `page-protocol.test.ts` | Chromium is offline on a host with only a loopback interface, and the page then says so. They failed in both runs in such a namespace. | They set `navigator.onLine`. `page-errors.test.ts` covers both values. |
| The double taps in `page-interface.test.ts` and `page-navigation.test.ts` | Found by reading, and not seen failing: the automation protocol had to deliver two clicks within 600 ms. | The page's timers advance by exactly 500 ms between the taps. Both tests fail if the pointer is blocked for only 400 ms. |

The search crate's tests are seeded and use no clock or socket. With the real data, they passed 20 of 20 runs on two or
six cores with one to four threads.

Two races in `page-recovery.test.ts` were found by reading, and not seen failing. The test of the first view could take the client's request for that of a slow
loader, so it now withholds the client's module. The test of a missing module could expire the timer of a main script that was still loading, so it now waits for that script.
