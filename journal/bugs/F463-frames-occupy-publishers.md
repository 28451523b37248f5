# F463: a faulty mirror's frames occupy publishers and mirrors

## Found by

The developers, with the mock of F304. It is open.

## Symptom

Each node that got the frames used two cores. A mirror on two cores delayed nothing. With each publisher on two cores, an edit
took 0.55 s instead of 0.07 s, and in one of two runs no leader accepted edits for 30 s.

## Cause

Each node has two connections to the mirror, and decodes whatever arrives. A connection that yielded was polled again at once, so
a runtime without an idle thread checked other sockets and timers only after 61 such polls.

## Attempts

A connection now yields until the runtime has checked them. An edit then took 0.3 s, in one run. The cores are still used.

Not built: closing the connection only leads to a new one. Pausing it while no body is read would also delay Raft's heartbeats
behind a transfer whose reader is slow.

## Test

`socket::tests::flood_on_one_socket_does_not_delay_the_events_of_another`.
