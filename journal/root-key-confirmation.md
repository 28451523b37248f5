# Confirming the root key after a start

A node that starts may have missed a root rotation: a relay stores nothing, and a mirror may have lost its disk. The holder of the former key can sign a
successor that verifies as well as the owner's, and the first one used to win ([F1087](bugs/F1087-former-root-key-captures-relay.md)). That successor
need not rotate the key: a higher serial is enough to hide the owner's rotation, and it may revoke every honest node.

## The rule

After each start, a node records the newest chain that each organisation shows it.

| State | The node |
|---|---|
| Five operators hold one root key | Takes that key as confirmed, and from then on adopts any sender's successor at once, as before. The other two are too few to establish a rival. |
| Fewer, and all chains agree | Adopts the newest, after it has asked every source for up to 2 s. A relay cannot ask, and waits for three operators' links. |
| Fewer, and chains conflict | Adopts the one that most operators hold, if they are at least three. |

An anonymous offer counts for no operator, and is refused while the node has reached no other organisation.

## Rejected

| Design | Fault |
|---|---|
| Relays store the document, or refuse offers | A new pod has no state, and a lying operator's link can be first. |
| Adopt at once, and move to the majority later, as clients do | A mirror would meanwhile store versions of the thief's signing key, and moving back is the mistake of F621. |
| Apply an unconfirmed document's revocations at once | The thief revokes the nodes that would show the owner's chain. |
| Three operators confirm the present key | Three rebuilt mirrors would confirm the former key to each other. |
| Always require three operators | A scan server behind a firewall may reach only its own mirror, and would never learn a revocation. |

## Limits

- A node other than a relay follows one lying operator if no holder of the owner's rotation replies within 2 s.
- Three operators with the former key can capture a relay whose first links they are. That costs availability only, and exceeds the two faults of P5.
