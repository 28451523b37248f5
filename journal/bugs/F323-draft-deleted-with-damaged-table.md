# F323: a logged switch stops edits once its drafts go with damaged tables

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

No edit after a crash in a relayout's switch and 3 s of read errors at the restart.

## Cause

A store deleted its draft with a damaged table, and the state machine then waited for a version that nobody could sign.

## Fix

The draft opens without a table, and passes to the table's replacement without its copied requests, which may be of another
timeline. A marker file makes the two renames safe against a crash. A node without a table obeys an order to discard at once, so
the draft cannot hold the space that a snapshot needs. F520 is what remains.

The first version also let such a node download a draft that it could not keep. A model tester saw that by reading, and the download
waits for a table again.

## Cost

The switch after such a replacement copies all request ids.

## Test

`drafts::a_draft_outlives_a_damaged_table_and_takes_the_requests_of_its_replacement`, and both variants of the script.
