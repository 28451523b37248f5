# K32: a damaged page of redb aborted a running node

## Found by

A model developer, by reading. An independent model tester showed it on release 0.3.0.

## Symptom

A mirror ended with SIGABRT. A damaged key could also have hidden an edit from `if_unedited_since`.

## Cause

redb verifies its pages only at opening. The values had checksums, but the index around them had none.

## Fix

A storage backend keeps a CRC of each block that it writes or first reads, and checks every later read. Opening reads and
verifies every live page, so none is trusted unchecked. A mismatch withdraws the table like any other damage. In `raft.redb`
or `history.redb` it ends the process with an error, and the next start replaces the file.

Catching the panic was no option, since the release profile aborts, and damage need not panic.

## Cost

A CRC for each page that is read from the disk or written, and 1 MB of memory for each GB of these files.

## Test

`damage::damage_to_the_logs_index_under_a_running_store_withdraws_the_table`. Its first form, like the reproduction, damaged
nothing in a build with debug assertions, where redb pads a page's header with 255.
