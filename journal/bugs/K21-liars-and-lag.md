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

That left timeouts once the lag exceeded about 18 s: up to 280 of 900 in the simulation. When the operator caught up, the first waiting result
returned at once, and overtook younger lookups that were about to succeed. These began a second lag, for which the other waiting results had no time.
At their timeout those raised the floor again, beyond what the lookups could wait for.

A result that has waited for over 2 s therefore also waits for the lookups that have begun to await the operator meanwhile, and so on until one wait is short.
It then releases all lower results with it ([F502](F502-late-operators-and-a-busy-client.md)), so the floor rises once for each lag.

In the simulation, with liars that answer at intervals or at random, no lookup then failed at lags up to 28 s. At 29 s, up to 8 of 450 did: the
timeout of 30 s must also cover the lookup's retries.

## Cost

While one lookup waits for a lagging operator, results at newer versions wait too.

## Test

`ordering::liars_that_keep_raising_the_floor_above_a_lagging_operator_time_out_no_lookup`,
`ordering::liars_time_out_no_lookup_if_an_operator_lags_by_most_of_the_timeout`, which replaces the expected failure, and
`privacy::results_wait_for_reservations_in_the_same_way_for_every_key`.
