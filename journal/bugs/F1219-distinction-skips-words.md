# F1219: The line that tells equal titles apart skips inner words: "adults; contraindicated in babies" is listed as "adults babies"

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

It took keywords of over 64 bytes.

## Cause

An entry carries every piece of the keywords that fits, and a posting of a later keyword appends its own. The reader showed them as one phrase.

## Fix

The writer marks the first omitted piece with an empty line, and the reader ends the line there with an ellipsis. The same pieces are stored and matched, so ranking is unchanged and the index keeps its revision. Storing only a prefix lost, since it would change what matches.

## Cost

One byte in each posting with an omitted piece. An entry from 0.4.0 has no mark until its record is edited or the table has a relayout.

## Test

- `a_distinction_ends_with_an_ellipsis_at_the_first_word_that_does_not_fit` in `crates/core/search/tests/filters.rs`
