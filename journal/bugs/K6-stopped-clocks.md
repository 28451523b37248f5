# K6: a lease outlasts 60 s if both clocks stand still

## Found by

The model checker.

## Symptom

If a scan server's boot clock stops and its wall clock steps back by the length of the pause, it answers at a version
that is over 60 s old.

## Why no fix exists

Take two runs in which a scan server renews its lease, loses its mirror and then receives a query. In the first, one
second has passed. In the second the host was suspended for two minutes, and both clocks advanced by one second. The
server sees the same clock readings and the same messages. The promise that a stopped mirror has no effect for 30 s
requires an answer in the first run, so the server answers in the second. A round trip to the mirror for each query
would tell them apart, and would make every restart of a mirror an outage.

A stale answer needs five such operators, or three with two liars, within the same 30 s, because one that has a working
clock refuses the old version.

## Test

The model's counterexample, and `lease::tests::the_lease_expires_on_whichever_clock_is_first` for the cases in which
either clock runs.
