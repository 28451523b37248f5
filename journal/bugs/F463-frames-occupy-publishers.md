# F463: a faulty mirror's frames occupy publishers and mirrors

## Found by

The developers, with the mock of F304.

## Symptom

Each node that got the frames used two cores. A mirror on two cores delayed nothing. With each publisher on two cores, an edit
took 0.55 s instead of 0.07 s, and in one of two runs no leader accepted edits for 30 s.

## Cause

Each node has two connections to the mirror, and decodes whatever arrives. A connection that yielded was polled again at once, so
a runtime without an idle thread checked other sockets and timers only after 61 such polls.

## Fix

Every frame that a client receives draws from a token bucket, and reading pauses while that is empty. A request adds enough for its reply's
headers, and a DATA frame is refunded when a caller reads it. What no request reads is thus limited to 4,000 frames or 128 KB of headers a
second. Three idle publishers used 0.2 cores together instead of 5.3, in one run each.

## Attempts

Yielding to the runtime after each 256 KiB lowered an edit's time to 0.3 s, but left the cores busy. Closing the connection only leads to a new one.

## Cost

A connection slows down once 8,000 to 32,000 frames of bodies wait unread.

Frames that a node receives as a server have no such limit. Anybody can send those, and there is no defence against floods.

## Test

`frames_that_no_request_reads_delay_the_reply_behind_them`, `frame_limiter::tests` and
`socket::tests::flood_on_one_socket_does_not_delay_the_events_of_another`.
