# F27: one large entry on a slow link stops all edits

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Every append was cancelled after 30 s and started again.

## Cause

A fixed timeout for the whole request. The keep-alive also ended a connection whose ping waited behind an upload.

## Fix

`HttpClient::with_stall_timeout` fails a request only when neither its body nor its reply moves. The keep-alive accepts a backlog that TCP
is still delivering.

## Cost

A paused peer with a backlog is detected up to 6 s later.

## Test

`impaired_links::an_entry_that_takes_over_thirty_seconds_to_replicate_is_committed`, and `stall_timeout.rs`.
