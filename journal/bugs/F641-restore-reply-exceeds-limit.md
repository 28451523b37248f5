# F641: a restore's list of later edits exceeds the reply limit

## Found by

An independent model tester.

## Symptom

After an import had deleted 100,000 records that each had a put with a long note, the restore always exited with 3.

## Cause

`/v1/later-edits` listed all deleted keys in one reply, and the editor reads at most 64 MiB.

## Fix

With `start_key`, the reply is a page of 32 MiB. A request without it is answered whole, since its client would miss the rest.

## Cost

Each page reads the deleted keys again.

## Test

`a_page_of_later_edits_fits_the_reply_limit_and_names_the_next_key`. Only the script covers the editor's paging.
