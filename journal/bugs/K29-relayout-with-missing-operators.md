# K29: a relayout without two operators, and two liars, stops lookups

## Found by

The model checker.

## Symptom

With `--allow-missing-operators`, five operators report the draft as loaded. If two of them lie, only three honest ones
can serve the new layout, and lookups stop 30 s later until the other two have copied it.

## Why no fix exists

The option asks for a switch while two operators say nothing. The leader cannot tell whether those two are the faulty
ones, or honest and slow while two of the five lie. The switch must happen in the first case, so it happens in the
second. Afterwards the honest five share only versions of the old layout, which may not be served 60 s after a later
edit is acknowledged. Keeping both layouts current would not help an operator that lacks the new one, unless every edit
were signed twice for an unbounded time.

Without the option, and in every automatic relayout, the switch waits for all seven, and the promise holds. The refusals
end by themselves, and no answer is wrong.

## Test

The model's counterexample.
