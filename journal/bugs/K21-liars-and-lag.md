# K21: two liars and a lagging operator timed out concurrent lookups

## Found by

It was known from earlier work on the project.

## Symptom

171 of 900 lookups timed out while an honest operator lagged by 6 to 12 s.

## Cause

Each lookup that the liars answered raised the floor, and the others began their wait for the lagging operator again.

## Fix

A waiting lookup reserves the floor: results that verify later wait for it. It also tries the oldest candidate first.
Reservations lapse unless they are renewed, so an unpolled future blocks nobody (F86). The script then found 900 of 900.

Two attempts failed. Reserving at the first or third overtaking made all lookups wait for two slow operators, so that
needs an age of 2 s. Results that waited without a reservation of their own were released out of order, and starved.

A result waits only until its own timeout, and then overtakes. That can time out another lookup if three times the lag
exceeds twice the timeout. In the simulation no lookup failed at a lag of 12 or 18 s, and up to 223 of 900 did at 22 and
26 s. That remainder is open: one of the two lookups must then fail, unless the first avoids the version that liars
offer, and it cannot tell them from honest operators beside a liar that claims to lag.

## Cost

While one lookup waits for a lagging operator, results at newer versions wait too.

## Test

`ordering::liars_that_keep_raising_the_floor_above_a_lagging_operator_time_out_no_lookup` and
`privacy::results_wait_for_reservations_in_the_same_way_for_every_key`.
