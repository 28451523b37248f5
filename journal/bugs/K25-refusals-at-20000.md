# K25: 20,000 lookups a second refuse 1.2% over 60 s

Known from a benchmark; see [one-host-admission.md](../one-host-admission.md). The cause is unknown. The rate is above the required
15,000, so it stays a stated miss, and no fix was attempted.

## Test

`reproductions/scale/k25_rate_of_short_stage_is_not_sustained.py` offers 87% of the host's peak over 4 s, as that benchmark did, and then
the same rate for 60 s. It needs an idle host, and so does not run in CI.

## On release 0.4.0

One run of 60 s at commit 82af7615, on the same kind of host and table, served 20,000 warm direct lookups a second with a p99 of 198 ms and no refusal. The p99 of each 5 s went from 188 ms up to 210 and back to 190.
Stolen time went from 0.2 vCPUs up to 1.5 and back to 0.2 in the same period. So the latency does not grow with the run's age or its edits. Other tenants are the likely cause of the first measurement, which did not record them.
