# F1210: The npm package ignores an unknown or misplaced setting, such as an appended `direct_fallback = false`

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

TOML puts an appended line into the last `[[operators]]` table. `tpir get` rejected the file. Node.js accepted it and, with the relays down, sent its queries to the operators, who saw its address.

## Cause

`serde_wasm_bindgen` reads only the known fields of a struct, so `deny_unknown_fields` never applied.

## Fix

`createClient` compares the names with two lists, which the compiler keeps equal to the TypeScript types. Buffering the object in the module would have needed no list, but more of the module, whose size is limited; it was not tried.

## Cost

An application that keeps fields of its own in the configuration must remove them.

## Test

- `rejects a misspelled or misplaced setting` in `web/test/node.test.ts`
