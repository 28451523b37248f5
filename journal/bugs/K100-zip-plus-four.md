# K100: A ZIP+4 code gets no list of clinics

## Found by

A model tester of release 0.4.0.

## Symptom

`36303-1234` got "no list".

## Cause

The key had all nine digits.

## Fix

The page looks up the first five of exactly nine digits, still by one lookup. For a file of ZIP+4 codes, the generator adds those lists at the mean of their centres. A declared length lost: every owner would have to give it to `tpir web` too.

## Cost

With a file of ZIP+4 codes, a reader gets the list of the wider ZIP code.

## Test

- `reads a ZIP+4 code and the digits of any script, by one lookup` in `web/test/page-browsing.test.ts`
- `postcodes_have_the_keys_that_the_page_looks_up` in `crates/owner/editor/tests/generate.rs`
