# F903: a revert succeeds although a busy record's history lacks it

## Found by

A model tester's lead, confirmed on the real programs.

## Symptom

A record was edited in every version while a bad import was reverted. The revert listed it like any later edit, and exited with 0.
Reverting those edits later published the bad import.

## Cause

After nine overtaken attempts, the revert gives up its marker, and nothing said so.

## Fix

The reply names those keys. The command finishes the other records, prints its report, and exits with 3.

An unconditional marker was rejected: if the overtaking edit is another revert, the record needs a rollback instead.

## Cost

Such a revert must be run again once the edits pause.

## Test

`a_revert_succeeds_only_if_the_history_of_a_busy_record_shows_it` in `cluster/reverts.rs`.
