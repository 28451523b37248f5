# F1029: `<font size>` joins digits

## Found by

A model tester of release 0.4.0.

## Symptom

`1<font size=1>1/2</font>` read `11/2`.

## Cause

The attribute was not among those that stand for CSS.

## Fix

It is, with `valign`, `width`, `height`, `background` and `nowrap`, and the elements `big`, `tt` and `center`. The size is applied, and the change inside a number is marked.

## Cost

None.

## Test

- "is marked where it changes inside a number or a unit" in `web/test/page-dropped-markup.test.ts`
