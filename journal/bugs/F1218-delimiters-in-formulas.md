# F1218: In Markdown, `2*weight*(1+x)` loses its asterisks, and `5mg~~10mg and 15mg~~20mg` is struck through

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

The signs vanished, as CommonMark and GitHub specify.

## Cause

The rule for delimiters beside digits covered neither an asterisk between a digit and a letter nor two tildes between a unit and a digit.

## Fix

It covers both. An asterisk between two letters is still emphasis, as in the specification.

## Cost

`~~5mg~~10mg` shows its tildes.

## Test

- `shows each multiplication sign, and each definition that nothing uses` in `web/test/page-markdown.test.ts`
