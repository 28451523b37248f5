# F1138: a strike-through moves to the current dose

## Found by

A model tester of the fixes.

## Symptom

In Markdown, `每次~~2片~~改为1片，每日~~三次~~` strikes out the current dose, and not the former one.

## Cause

The fix of F1218 (fc5e0bd7) caused it. It made `~~` between a letter and a digit text before delimiters were paired, so the partner paired with the next one. The older rule for `~~` between two digits had the same fault.

## Fix

Both rules are deleted, so `~~` pairs as on GitHub. Afterwards both delimiters of a pair are shown if both could be the sign of a range, or if one could and another `~~` has no partner. Asterisks keep the early rule, so an emphasis can still move.

## Cost

A range with `~~` before a struck word that touches its neighbours shows all delimiters of the pair as text.

## Test

- "strikes out only text that GitHub strikes out, and shows both delimiters of any other pair" in `web/test/page-markdown.test.ts`
