# F76: the time of the next request showed a record's size

## Found by

An independent model tester, on release 0.3.0.

## Symptom

One observation told 1 MB from 1 byte with an AUC of 0.97 in Python and 0.80 in Node.js.

## Cause

The result was copied after the deadline: by UniFFI's generated code, and by two structured clones through the network
worker.

## Fix

In JavaScript the decoder transfers the result straight to the application's thread before the deadline, and the network
worker only names it. UniFFI copies on the caller's thread, where no deadline can be hard, so that work is constant
instead: each result travels with padding, built under the deadline, and a custom type drops it. Sleeping after the copy
was rejected, because it would separate the floor's check from the return (F74). The script then measured 0.43 and 0.54.

## Cost

The bindings copy `max_value_bytes` for each record, and 38 KB for each search.

## Test

`test_every_result_crosses_the_interface_with_the_same_number_of_bytes`,
`search_results_cross_the_interface_with_one_size_and_hit_count`, and "passes no result through the network worker" in
`web/test/timing.test.ts`.
