# K25: 20,000 lookups a second refuse 1.2% over 60 s

Known from a benchmark; see [one-host-admission.md](../one-host-admission.md). The cause is unknown. The rate is above the brief's, so it
stays a stated miss, and no fix was attempted.
