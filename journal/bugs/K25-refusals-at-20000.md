# K25: 20,000 lookups a second refuse 1.2% over 60 s

Known from a benchmark; see [one-host-admission.md](../one-host-admission.md). The cause is unknown. The rate is above the required
15,000, so it stays a stated miss, and no fix was attempted.

## Test

`reproductions/scale/k25_rate_of_short_stage_is_not_sustained.py` offers 87% of the host's peak over 4 s, as that benchmark did, and then
the same rate for 60 s. It needs an idle host, and so does not run in CI.
