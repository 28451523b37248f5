# ARM servers, the egress estimate and the build's commit

## NEON

NEON is one more `InstructionSet` of the Four Russians kernel, with a `PRFM` prefetch. No ARM host was available, and QEMU's times say
nothing about one, so its place before `portable` is an assumption. A variant with SHA3's three-way XOR and one for SVE were not built
for the same reason: nothing could show that they are faster. The tile sizes are still those chosen on x86-64.

| Check, as an emulated Cortex-A53 on a busy host | Time | Result |
|---|---|---|
| `scripts/test-aarch64`, with its build but the tools installed | 68 s; 195 s of CPU time | 21 tests pass |
| `scripts/package aarch64-unknown-linux-gnu`, from a source archive without git | 13 minutes | 14.6 MB |
| `scripts/test-aarch64 ARCHIVE`: 17 emulated processes on two cores | 19 s | The imported and the edited value are right |

The package takes too long to build for CI, which runs only the first check. QEMU on x86-64 does not reproduce ARM's weaker memory ordering.

## Egress

A path of a lookup is a list of senders, each with its bytes per lookup, so that another path needs only another list. The month is priced
without faults, although the hardware is sized for two liars: a bill follows the usual case. There is no default price.

| Bytes to the reader per lookup, 100,000 x 1 KB, one run of 8 s each | `tpir plan` | `tpir bench` |
|---|---|---|
| Warm | 33,620 | 34,814 |
| New native clients | 85,508 | 58,675 |
| New browsers, with the benchmark's certificate chain | 85,508 | 70,168 |

The plan allows 6,000 bytes for each of five handshakes with a public chain. The local cluster's chains are shorter, which probably
explains the difference. No public chain was measured.

## The commit

A build script in `server-runtime`, where the metric is, would rebuild every role at each commit. The executable's package has it instead,
and passes the value down at start. There is no mark for uncommitted changes, because keeping it right means running the script at every build.
