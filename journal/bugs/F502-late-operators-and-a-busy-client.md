# F502: two late operators delay a busy client for over 5 s

Open. It is a cost of earlier fixes; release 0.3.0 passes.

## Found by

The fault campaign, seeds 14 and 48, in `false-advice`.

## Symptom

Two operators advise the longest delay and answer up to 3 s late. At 1,200 lookups a second, seed 48 missed the harness's limit of 5 s in four of four runs.
In two of them, 75 and 267 of the episode's 12,000 lookups did. Release 0.3.0, alternated with it, passed three of three; its slowest lookup in one took 3.2 s. Seed 14
failed once and passed once. No answer was wrong. The default timeout is 30 s, so a reader would get a slow answer.

## Probable cause

From the histories and the code. Both releases need about 2.3 attempts a lookup, but now even lookups with one attempt take over 1 s:

1. The generator's timers are 20 ms or more late, so the decoding deadline grows by ten times that (K26).
2. A result is held for twice its latency, which now includes that deadline.
3. Lookups thus reach the age of 2 s at which they reserve the floor (K21), and every newer result waits for them.

## Attempts

In alternated runs of debug builds, the unchanged client failed two of five, one without the first step one of five, and one without the third none of two. So the first step
is not the whole cause, and the host's varying speed hides the rest. The client of `ba0ec1b`, with the later fixes of K8 and K18, failed two of three.

A smaller allowance for a process that runs most of the time was considered, and not tried. It would trade these slow answers for `decoding_timed_out`.

## Test

`reproductions/faults/harness_schedule_fails.py false-advice`.
