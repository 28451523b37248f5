# F462: padding made a shortened root chain count as trimmed

## Found by

A model tester, by reading. It was not shown on the real programs.

## Cause

`may_be_trimmed` looked only at the size, and verification skips old documents. Anybody could thus give a node a new document
without the earlier rotations, which readers with older configurations need.

## Fix

Such a chain must consist of verified, consecutive rotations.

## Cost

One more verification of a chain that does not start at `publisher_key`.

## Test

`root_state::tests::node_serves_the_owners_chain_even_if_the_sender_drops_its_oldest_documents`.
