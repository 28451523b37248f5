# F1039: A postcode in Arabic-Indic or Persian digits gets "no list"

## Found by

A model tester of release 0.4.0.

## Symptom

The page looked up a key with those digits.

## Cause

NFKC keeps the decimal digits of other scripts.

## Fix

The page and the generator convert every digit of the category Nd to ASCII.

## Cost

Lists from a file with such digits must be generated again.

## Test

- `reads a ZIP+4 code and the digits of any script, by one lookup` in `web/test/page-browsing.test.ts`
- `postcodes_have_the_keys_that_the_page_looks_up` in `crates/owner/editor/tests/generate.rs`
