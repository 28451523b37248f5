# F602: nodes stored and served a root chain with unsigned padding

## Found by

An independent model tester.

## Symptom

An operator that received a root document first passed it on with 64 KB of padding. A cold lookup then downloaded 354 KB instead of 33, and
`tpir status` showed the old serial, also after restarts.

## Cause

Verification skips documents whose serial is not newer, and a node stored the chain as it came.

## Fix

A node removes those documents before it verifies a chain, also when it loads its file.

## Cost

None.

## Test

`root_state::tests::unsigned_padding_of_an_adopted_chain_is_not_served`.
