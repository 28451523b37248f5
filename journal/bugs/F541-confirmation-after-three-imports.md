# F541: a confirmation has no effect after three imports

## Found by

An independent model tester, in the fix of K36.

## Symptom

After another credential has imported a field three times, a feed that has caught up still exits with 3 at its next change.
Nothing is lost.

## Cause

`may_omit_corrections` is set at the retained count, which is three for imports.

## Fix

The conflict protected against a row that an omitted correction had replaced. The provenance now also has the hash of every content
that a correction replaced or wrote, so a row without such a content is known to be new. A higher count would only have moved the limit.

The hashes are absent once expiry may have dropped a correction, and beyond 1,000. [K36](K36-feed-catches-up.md) shows why that conflict must stay.

## Cost

19 bytes of the reply for each content.

## Test

`a_feed_that_has_caught_up_with_many_imports_may_write_any_value_that_they_did_not_replace` in `cluster/corrections.rs`. The property
test now requires that a feed which has caught up gets no conflict, and that no row is written which any standing correction replaced.
