# Web tests that depended on the host

One of 378 web tests failed in CI on a commit that had passed elsewhere. The output had lost its name, so the cause is inferred.
`scripts/test` now ends with the names and errors of all failed tests, and runs the stages after a failed one.

The suite then ran repeatedly on four and eight cores of a busy host: with the `avx2` kernel, beside busy loops, and while a third of
its processes at a time were paused for up to 400 ms.

| Test | Dependence | Evidence | Change |
|---|---|---|---|
| `page-browsing.test.ts`, the likeliest cause | It counted five queries for each lookup, but a late reply rightly starts a second quorum | One failure in about seven runs. With one operator delayed by 700 ms, 12 of its 16 browser tests failed | The page has five operators, so the counts are exact. With the same delay, none fails |
| `page-tables.test.ts` | The host's default font decided the word at which a cell is cut | It failed in both browsers once Noto was installed | The browsers see only DejaVu. The test is unchanged |
| `page-links.test.ts` | The browser's own request for the icon can fall between two lists of resources | Seen in the lists, but never as a failure | The lists omit the icon |

The first guesses were the relay's tests, a slower kernel and the bundle's size limit. None of them failed, and the bundle was 1.7 KB below its limit.
