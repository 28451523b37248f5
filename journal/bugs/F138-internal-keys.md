# F138: `get` returned internal records

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`get(b"\xff")` found the search vocabulary.

## Cause

Key validation admits the internal prefixes.

## Fix

A lookup without a pin refuses a key that is not UTF-8. `PinnedReader` still reads the index, which is its purpose.

## Cost

None.

## Test

`native::internal_keys_are_refused_without_traffic`.
