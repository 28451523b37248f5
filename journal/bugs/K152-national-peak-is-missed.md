# K152: the national peak is missed

Found by the run on separate hosts of release 0.4.0, and entered after a model's audit noticed that no known issue said so.

At 15,000 lookups a second for ten minutes, 1.6% were refused and the median took 330 ms. Each operator was at about 95% of its capacity, and the control without a scan also missed 250 ms. A review attributes about half
of the refusals to the split of credit among 36 relays and to retries that became full queries. That is calculated, not measured. [The run](../multi-host-run.md) has the figures.

With the fixes to credit and routing, and 32 faster vCPUs for each operator, ten minutes had no refusal, a median of 110 ms and a p99 of 600 ms. Release 0.4.0 refused nothing there either, in 50 s.
The tail remains, so it is open. The scenario `steady` of `scripts/multi-host` shows it.
