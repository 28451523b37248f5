# The time of `.ci/run`

It took 1,199 s on 32 cores, with every stage in sequence, although most tests wait for timers.

| Question | Rejected | Chosen |
|---|---|---|
| What overlaps | Tests beside builds: a compiler would take a cluster's cores | The builds with each other, and then four test stages, from 16 cores |
| Three builds, each with other dependency features | One: no test would run the binary that `cargo install` builds | Two. The web tests use that binary, and the others the build of `cargo test` |

One run on 20 cores of a shared host, from an empty target directory but with the tools installed, took 620 s: 69 s of lint,
216 s of builds, and 335 s of Rust tests. Beside those ran the real data (158 s), the clients (130 s) and the fault schedule
with monitoring (88 s). The stages sum to 1,076 s. The removed build was not timed, nor the old script on the same cores.
