# F75: a key with a lone surrogate returned another record

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`get("guide-\ud83d")` found the record of `guide-U+FFFD`.

## Cause

`TextEncoder` replaces a lone surrogate.

## Fix

Such a key is refused as `invalid_key`, in browsers too.

## Cost

None.

## Test

"refuse a key with a lone surrogate" in `web/test/workers.test.ts`.
