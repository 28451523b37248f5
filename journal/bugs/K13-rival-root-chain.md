# K13: a former root key can give a rival chain

## Found by

The developers, by reading. The harm to privacy is fixed. For part of that to availability no fix exists.

## Symptom

A client that had not heard of a root rotation adopted a chain that the former key had signed, from one lying operator. If that
chain kept the owner's signing key, nothing looked wrong. An operator that the owner had removed received 15 shares in 20 lookups.

## Cause

The two chains are equally well signed. Head requests named the rival's high serial, so honest operators never sent the owner's.

## Fix

A head request names the serial that this operator has last shown, at first the configuration's. An operator conflicts if its
document has another root key and does not precede the client's. It then receives no share, and its status does not count. Any
five operators include two honest ones, so a client that holds a rival chain finds no version to query.

The client moves to a conflicting chain once four operators hold its root key, which three colluders cannot bring about. It undoes no
rotation, retirement or revocation: the first version of this rule did, and returned forged records ([F621](F621-rival-chain-undoes-rotation.md)).

## Cost

While its configuration is older than the newest document, each new session receives the chain once from each operator that it asks.
That is under 1 KB for each root rotation.

## Attempts

Requiring three operators before a chain is adopted would break the invariant that one operator's word removes another.
Expiry would refuse honest readers, since the root is offline and phones' clocks are unreliable.

## What remains

A client that first hears a rival with its own rotation, retirement, revocation or removal is refused until it has a new configuration.
No fix exists. Take a client whose configuration has root key K, which has stored chain X, and to which six operators then show chain Y. K has signed both.

1. The owner signed X. The six lie, and signed Y with the former key. To follow Y returns forged records, which P2 forbids even if all seven lie, or
   sends five shares to servers that the owner has disowned.
2. The owner signed Y, and one liar signed X.

The client receives the same bytes in both. It must refuse in the first, so it refuses in the second.

The owner's CA is not in the root document, so it cannot be replaced. That is open: it needs a new field in the signed format, and a procedure for all nodes and editors.

## Test

`servers/k13_rival_chain_hides_removal.py`, and the tests of rival chains in `simulation/root.rs`.

## Release 0.4.1

Nodes now [ask the operators](../root-key-confirmation.md) before they adopt a chain. A client cannot do the same, since one operator's word must remove
another, and the argument above stands.
