# K36: a feed that has caught up gets a false conflict

## Found by

Known from the journal of release 0.3.0, and confirmed on its programs by a model tester.

## Symptom

A feed adopted a pharmacist's correction. Its next change of that row was refused as a conflict.

## Cause

A row that equals its record writes nothing, so the history did not show that the feed had seen the correction.

## Fix

An import reads the provenance of its unchanged rows that another credential has put. If the row has every corrected field,
it writes the record unchanged, once, and lists it as `confirm`. The correction then counts as the feed's own: a new value
replaces it and is listed as `overwrite`, and an outdated row is still kept. Ending the correction altogether was rejected,
since importing a backup would then expose it to an old feed.

## Cost

An import reads the key index for all its rows, and a confirmation takes history.

## What remains

A correction by another credential's import, a deletion, and a correction of a field that the file lacks are not confirmed.
They cost one conflict, which loses nothing. Confirming imports would rewrite a whole table whenever a feed changes its
credential.

A credential with prefixes that has filled its share of the history still cannot edit. That is the documented limit:
accepting the edit would either lose its history or expire that of other keys.

## Test

`a_feed_that_has_caught_up_with_a_correction_may_change_it` in `cluster/corrections.rs`.
