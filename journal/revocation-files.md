# An operator's revocation file is untrusted

A root document revokes hashes of public keys. An operator's CA can issue a certificate for any public key, also one that it has seen in another
node's handshake, so a check of the issuer does not stop [F1089](bugs/F1089-operator-revokes-others.md).

## Proof of possession

`tpir node renew` signs the old certificate with the old key before it replaces that key, and adds the signature to `previous.crt` as a PEM block that
certificate parsers skip. The owner revokes a key only with such a proof, so the command needs no network and no further argument.

A file of release 0.4.0 has no proofs, and a key may be lost. Refusing those would leave leaked keys valid. The owner then names the sender with
`--issuer`. For an operator, the command connects to the publishers and to the other operators' listed and advertised nodes, and refuses a key that one of
them presents. Four operators must reply. It cannot see the key of a relay or of a node that is down; `apply` then replaces the revoked certificate.

| Rejected | Fault |
|---|---|
| Revoking the pair of issuer and key | It needs no proof, but nodes and clients of release 0.4.0 would keep accepting the key. |
| Only the check over the network | The root key would have to be online for every revocation. |

## Capacity

The list never shrinks, since nodes and clients reject a document that drops an entry, and about 2,030 keys fit in a chain. The document does not record
issuers, so `revocations.toml` in the owner's key directory does. An operator's CA has 128 keys, so two faulty operators take 8 KB. Keys that were revoked before
release 0.4.1, or whose ledger is lost, count only towards the totals of 1,536 for operators and 1,800 for the owner.
