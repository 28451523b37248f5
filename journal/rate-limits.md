# HTTP status 429

## Problem

A proxy's 429 counted as a failed endpoint, so one search sent 152 requests in 1.6 s. In the simulation it now sends each of its 20 queries once, and the next search sends nothing.

## Decisions

These options were compared by reasoning, not by measurement.

- **The limit covers the operator.** A limit for each endpoint would let a client work through every replica of an operator that has asked it to stop.
- **That operator counts as down.** Two liars can already be down, so P5 needs no new argument.
- **Three limits refuse a lookup.** Lookups that waited instead would all start when the limits end.
- **The delay is 1 to 10 s.** Zero would allow the burst again. The cap bounds how long one false reply hides an operator that has recovered.
- **A date counts as the cap.** The state machine has no wall clock, and a phone's may be wrong.
- **A request is withheld by `is_request_permitted`,** which every driver already checks. It compares the request's creation time, so requests under way are not cancelled.
