# F644: a mirror that missed the migration does not migrate after a key rotation

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

The mirror never listened, and logged that the signing key is not in its root document.

## Cause

It waited for a table that verifies, and fetched root documents only after a failure to open its store.

## Fix

A node asks for root documents every 2 s for as long as its store is being opened. That alone failed the test, because the
download verified its peers' manifests with the deployment file. It now uses the node's verifier.

## Cost

None measured.

## Test

`migration::offline_root::mirror_with_format_1_data_migrates_after_both_keys_were_rotated`, and the script.
