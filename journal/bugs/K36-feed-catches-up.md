# K36: a feed that has caught up gets a false conflict

## Found by

Known from the journal of release 0.3.0, and confirmed on its programs by a model tester.

## Symptom

A feed adopted a pharmacist's correction. Its next change of that row was refused as a conflict.

## Cause

A row that equals its record writes nothing, so the history did not show that the feed had seen the correction.

## Fix

An import reads the provenance of its unchanged rows that another credential has put or imported. If the row has a corrected field,
it writes the record unchanged, once, and lists it as `confirm`. The correction then counts as the feed's own: a new value
replaces it and is listed as `overwrite`, and an outdated row is still kept. Ending the correction altogether was rejected,
since importing a backup would then expose it to an old feed.

A confirmation covers only the fields that the file has, or a later column would overwrite a correction that nobody saw. The publisher
records which fields the put inherited: in a skippable frame of the chunk, and in spare bits of the archive's digest. Earlier
releases read both formats, and their confirmations, which needed every corrected field, still cover all.

A confirmation that arrives during another import no longer makes that one skip its row.

## Cost

An import reads the key index for all its rows, and a confirmation takes history. A feed that changes its credential rewrites,
once, every record that the old one had changed. Without that, each of them would be a conflict at its next change.
Confirmations stop without an error at the limits on history and disk space.

## What cannot be fixed

In each case two executions leave the publisher with the same state, and one of them forbids the write. The conflict loses nothing.

- **A deletion.** A pharmacist withdraws a record. The feed's next file lacks the row, and the one after has it with a new text. In one
  execution its author saw the withdrawal and later relaunched the record. In the other the row was filtered out for a week, and the author
  never saw it. The files and requests are identical. An equal row is evidence because it reproduces the correction's content; an absence has none.
- **Corrections beyond the retained hashes.** Another credential changed a dose from A to B, C, D and E, and those imports have expired. In the
  other execution it began at X. The archive is the same, and a row with A is outdated in one and new in the other. Any bounded
  archive, or bounded reply, has such a pair.

A credential with prefixes that has filled its share of the history still cannot edit. That is the documented limit:
accepting the edit would either lose its history or expire that of other keys.

## Test

`a_feed_that_has_caught_up_with_a_correction_may_change_it`, the same with `another_import`,
`a_feed_confirms_exactly_the_fields_that_its_file_has` and `an_import_writes_a_record_that_another_has_confirmed_since_its_comparison`
in `cluster/corrections.rs`, and the property test's feeds without titles. `a_feed_confirms_no_deletion` is the expected failure.
