# F721: nodes adopted a root chain with a foreign first document

## Found by

An independent model tester.

## Symptom

One operator made every node serve a chain that older readers could not verify. They were refused after a rotation of the signing key.

## Cause

A long chain counted as trimmed if its first document had signed itself. Nodes skipped the documents up to their own file's serial.

## Fix

In a trimmed chain, those documents must equal the ones in the node's deployment file.

## Cost

None.

## Test

`root_state::tests::foreign_first_document_of_a_long_chain_is_not_served`.
