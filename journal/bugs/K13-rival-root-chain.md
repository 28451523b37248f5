# K13: a former root key can give a rival chain

## Found by

The developers, by reading. It is open.

## Symptom

A client that has not heard of a root rotation adopts a chain that the former key signed, from one lying operator. It
then rejects the owner's chain and reports `outdated_config`.

## Cause

To that client the former key is the root. The two chains are equally well signed.

## Attempts

Requiring three operators before a chain is adopted would stop two liars. It would break the privacy invariant that an
operator which a verified document has removed gets no further share, which one operator's word must be enough for.
`signed_removal_of_three_operators_applies_even_if_only_one_operator_reports_it` asserts that.

Expiry would bound the exposure, but the root is offline and phones' clocks are unreliable, so it would refuse honest
readers.

## What remains

The harm is to availability. A rival chain adds no colluder unless four of the configured operators confirm it, and a
forged version needs five operators' answers. A client could return to the chain that five operators hold, keeping the
rival's removals until then. That needs a new kind of stored record in every client and was not built. The owner's CA is
still not in the root document, so it cannot be replaced.
