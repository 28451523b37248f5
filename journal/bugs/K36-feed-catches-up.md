# K36: a feed that has caught up gets a false conflict

## Found by

Known from the journal of release 0.3.0, and confirmed on its programs by a model tester.

## Symptom

A feed adopted a pharmacist's correction. Its next change of that row was refused as a conflict.

## Cause

A row that equals its record writes nothing, so the history did not show that the feed had seen the correction.

## Fix

An import reads the provenance of its unchanged rows that another credential has put or imported. If the row has every corrected field,
it writes the record unchanged, once, and lists it as `confirm`. The correction then counts as the feed's own: a new value
replaces it and is listed as `overwrite`, and an outdated row is still kept. Ending the correction altogether was rejected,
since importing a backup would then expose it to an old feed.

A confirmation that arrives during another import no longer makes that one skip its row.

## Cost

An import reads the key index for all its rows, and a confirmation takes history. A feed that changes its credential rewrites,
once, every record that the old one had changed. Without that, each of them would be a conflict at its next change.
Confirmations stop without an error at the limits on history and disk space.

## What remains

Two cases cost one conflict, which loses nothing:

- A deletion. A file that lacks a row is no evidence that its author saw the deletion: a truncated file looks the same.
- A record with a corrected field that the file lacks. A confirmation is a write of the whole record, and the history has no
  field in which it could name a part. Confirming all of it would let a later column overwrite a correction that nobody saw.

A credential with prefixes that has filled its share of the history still cannot edit. That is the documented limit:
accepting the edit would either lose its history or expire that of other keys.

## Test

`a_feed_that_has_caught_up_with_a_correction_may_change_it`, the same with `another_import`, and
`an_import_writes_a_record_that_another_has_confirmed_since_its_comparison` in `cluster/corrections.rs`.
