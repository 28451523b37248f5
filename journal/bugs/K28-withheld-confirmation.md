# K28: two liars withhold the confirmation of a replaced operator

## Found by

The developers, by reading. The runbook's test asserted the refusal on a running cluster.

## Symptom

With the replaced operator gone and two others silent, a client with an old configuration kept four operators and was
refused, although five honest ones served.

## Cause

A replacement needed five of the other six, which tolerates one fault.

## Fix

It needs four, so two may withhold theirs. A change of addresses still needs five of seven. Four still exceed the three
colluders, so one honest operator must hold the document. Privacy does not rest on that count: honest nodes adopt any
document with the root's signature, and the bound is that a client replaces one operator at most.

## Cost

The thief of a root key must show its document to one honest operator instead of two.

## Test

`root::one_operator_is_replaced_once_four_others_confirm` in the client's simulation, and
`runbook::replaced_operator_serves_with_new_keys`. Both asserted the old threshold, and now assert the new one from both
sides.
