# F502: two late operators delay a busy client for over 5 s

The fixes of F74, K21 and K26 caused it; release 0.3.0 passes.

## Found by

The fault campaign, seeds 14 and 48, in `false-advice`.

## Symptom

Two operators advise the longest delay and answer up to 3 s late. At 1,200 lookups a second, seed 48 missed the harness's limit of 5 s in four of four runs.
In two of them, 75 and 267 of the episode's 12,000 lookups did. Release 0.3.0, alternated with it, passed three of three; its slowest lookup in one took 3.2 s. Seed 14
failed once and passed once. No answer was wrong. The default timeout is 30 s, so a reader would get a slow answer.

## Cause

A trace of each slow lookup's phases showed that nearly all had a verified row, lost it to the floor, and queried again, some twice. Each repetition met the late operators again.

A result waited only for the reservations that preceded its own verification. One at a higher version that had verified earlier was therefore free sooner, and
overtook lower results that were still decoding or waiting. Those took reservations, for which the next results waited. In 0.3.0 a result was decoded after it
had raised the floor, and had no reservations to wait for.

## Fix

Verified results form a queue by version. A result that stops waiting releases all lower ones, and returns after them. An entry lapses if its poll is a second
overdue, so a future that is no longer polled delays the others once (F86).

Removing only the longer decoding deadline of K26 had not helped.

## Cost

A result also waits for the decoding and storage of lower results.

## Test

`ordering::no_verified_row_is_fetched_again_beside_two_late_operators`, which also compares the traffic of different keys, and
`reproductions/faults/harness_schedule_fails.py false-advice`.
