# K101: every postcode of a file has lost its leading zero (partly fixed)

## Found by

A model tester of release 0.4.0.

## Symptom

Readers who typed `01001` got no list.

## Cause

The file equals one of a country with shorter postcodes.

## Fix

Numbers of under five digits of which none starts with 0 need `--postcode-digits`. That covers the countries with up to five digits.

It stays open for longer postcodes, such as Medellín's `050001`. Refusing those too would stop every existing command for a regional file of ZIP codes. Keys without leading zeros lost, because an incomplete `1001` would get the list of `01001`.

## Cost

A country with four digits and no leading zero passes `--postcode-digits 4`.

## Test

- `short_numeric_postcodes_without_a_leading_zero_need_a_declared_length` in `crates/owner/editor/tests/generate.rs`
