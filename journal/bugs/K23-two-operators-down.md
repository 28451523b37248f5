# K23: timeouts without shedding, with two operators down

## Found by

The developers, at 15,000 lookups a second on separate hosts. It is open.

## Symptom

Half of the lookups timed out, and almost none was shed. The generators were late too.

## Attempts

It does not show when scaled down. Five scan servers on one core, offered 2.5 times their capacity by new browsers, refuse the
excess without a timeout, in 0.3.0 too. So do five behind saturated links with a short queue.

A generator that lacked CPU time gave the symptom, also with all seven operators: it started lookups 1 to 8 s late, and
nearly every refusal was a timeout. That is the likely cause, but only separate hosts can confirm it.

## Test

`reproductions/servers/k23_overload_with_two_operators_down.py`, which rejects a run whose generator was late.
