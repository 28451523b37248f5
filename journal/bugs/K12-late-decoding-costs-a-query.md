# K12: a missed deadline cost a second query

Found by the check of release 0.4.0's promises, and listed as unfixable. A model tester showed that the refusals depend on the key, and proposed the fix.

## Symptom and cause

On a busy device, a large record or a long term misses its deadline more often. The documents advised the reader to try again, and that second query showed operators the miss.

## Fix

The refusal carries the pending output of the same decoding: `Refusal::late_result` in Rust, `late_result_id` in the bindings, and `waitForResult` in JavaScript. Taking it makes no request. It works once,
for 30 s on the larger of two clocks, and only if the stored floor has not passed its version and no root document has been learned. It holds no connection open. `tpir get` has no deadline, because it closes first.

The bindings name it by a number. An object in the exception was rejected: Python copies and pickles exceptions, and a copied handle is freed twice.

## Still open

If a search's *choice of lookups* is late, dummy queries leave on time, and no row is useful. The reader can only search again. Not tried yet: let the thread first publish the lists of the typed words
themselves, which is a small and nearly constant amount of work, and use those if the full choice is late. The search would then be less complete, but no refusal.

## Tests

`crates/client/client/tests/simulation/late_results.rs` and `web/test/late-results.test.ts`. No test yet makes a result late in the bindings.
