# F55: a slow reader aborts a quiet scan server

## Found by

An independent model tester, on release 0.3.0.

## Symptom

One connection read twelve answers over 350 s and sent one more query. The server panicked in `f64::clamp`. After 42 s
of slow reading, it shed other readers for about as long.

## Cause

One connection's write delays became the server's delay (F62), and the backlog carried them forward in real time. The
correction underflowed to 0 while the offered rate was 0, so the admitted fraction was 0/0.

## Fix

Every sample counts as at most ten times `max_backlog_ms`, and with no offered load the fraction is 1. F62's fix removes
the source.

## Cost

None.

## Test

`load_controller::tests::state_stays_finite_after_any_input_and_shedding_ends_within_ten_seconds`, over 200 seeds.
