# K13: a former root key can give a rival chain

## Found by

The developers, by reading. The harm to privacy is fixed, and part of that to availability is open.

## Symptom

A client that had not heard of a root rotation adopted a chain that the former key had signed, from one lying operator. If that
chain kept the owner's signing key, nothing looked wrong. An operator that the owner had removed received 15 shares in 20 lookups.

## Cause

The two chains are equally well signed. Head requests named the rival's high serial, so honest operators never sent the owner's.

## Fix

A head request names the serial that this operator has last shown, at first the configuration's. An operator conflicts if its
document has another root key and does not precede the client's. It then receives no share, and its status does not count. Any
five operators include two honest ones, so a client that holds a rival chain finds no version to query.

The client moves to a conflicting chain once four operators hold its root key, which three colluders cannot bring about. That needs no
new stored record: after a restart, the same heads lead to the same decision.

## Cost

While its configuration is older than the newest document, each new session receives the chain once from each operator that it asks.
That is under 1 KB for each root rotation.

## Attempts

Requiring three operators before a chain is adopted would break the invariant that one operator's word removes another.
Expiry would refuse honest readers, since the root is offline and phones' clocks are unreliable.

## What remains

A rival chain that revokes or removes the honest operators keeps the client from hearing four of them. Its lookups are refused until it
has a new configuration. To recover, it would have to believe servers that a verified document has disowned.

The owner's CA is not in the root document, so it cannot be replaced.

## Test

`servers/k13_rival_chain_hides_removal.py`, and the tests of rival chains in `simulation/root.rs`.
