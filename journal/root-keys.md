# Root keys

## Problem

In format 1 one key signed every version, sat on every publisher, and was compiled into every reader's configuration.
Node certificates could not be revoked. A leak of either meant a new deployment for eight organisations and every
installed application. Nothing here was chosen by benchmark; the options were weighed by their failure cases.

## The documents

The model is TUF's root role: an offline key signs a numbered document, and a change of root key is signed by the old
and the new one.

| Choice | Why |
|---|---|
| Delegated version ranges overlap | Each replica signs with its own key file, so both keys sign during a rolling restart. The manifest hash excludes the signer, so the replicas still agree. |
| Two documents: add, then retire | With one, readers that heard first would reject what the operators still serve. |
| Nodes accept a retired key within its range | Stores and high-water marks hold old heads. Readers need only the newest, so they reject it. |
| Revocation by public key | ECDSA certificates are malleable: the holder can change the bytes and keep a valid signature. |
| Operator hashes, not descriptors | Chains travel in head replies, which must stay small. Descriptors are fetched only when a hash differs. |
| No expiry | The root is offline, so nobody would renew on time, and phones' clocks are unreliable. The price: a client that reaches only operators who withhold a document never learns it. |

Rejected: disjoint ranges, with a jump in version numbers at a rotation. Recovery relies on a leader signing at most one
epoch gap ahead. A first version ended each new key's range after 2³⁶ versions; a forced recovery jumps further than
that, so a live key's range is now unbounded and retirement ends it.

## The client

Keys and operators are treated differently. A wrong key can forge records, which the root's holder can do anyway, so one
operator's word is enough to adopt a chain. A wrong operator reads shares, so the root alone must not decide.

| Question | Choice | Rejected |
|---|---|---|
| What is "at most one"? | The first replaced id is fixed for that configuration file | "Differs from the file in one place now" needs no state, but a root could restore one operator and take the next, and a resend of an old attempt would give it a second share |
| Who confirms? | Five operators, not counting the replaced one, each returning the same document over its own authenticated connection | Counting head replies: an operator that has the client's serial sends nothing, and neither does one that is behind |
| Do lookups wait for it? | No. The requests go beside a lookup, and their failures do not affect an endpoint's health | Waiting would let two silent operators delay every lookup |
| Storage | A set of immutable, checksummed records | A field in the floor file: old readers deny unknown fields, and Node.js has no file lock for a merge |
| A stored chain that does not continue the configuration's | Ignored | An error would let a stolen root key block even a new configuration |

Two liars can withhold their confirmations, which leaves four. If the replaced operator is gone too, that client has three
faults. This follows from the threshold of five and is accepted.

## What the first designs missed

- **Shortened chains.** A chain is checked from the receiver's current document, so anybody could drop its earlier root
  changes and still have it accepted. The receiver would store it, fail to verify it after a restart, and pass it to readers
  that cannot use it. Nodes and clients now also check a chain from their configuration.
- **Metadata before heads.** A cold client asks for both at once. Metadata signed by a key that only the head's chain names
  counted as a failure of an honest endpoint. It now counts as a refused version.
- **Local addresses.** A configuration may name a proxy instead of the signed address. Changes are therefore detected between
  signed hashes, and an unchanged operator keeps its local descriptor.

## A full chain

Each change of root key stays in the chain, and the 139th exceeded its 64 KiB, after which nothing could be signed. Smaller
documents or a higher limit only move that point, and older clients enforce the limit. The owner now drops the oldest
documents and moves `publisher_key` forward. A node takes a chain that starts after its own `publisher_key` only if the
chain is over half the limit, so a stranger still cannot shorten an ordinary one.

## Not solved

- A former root key can give a rival chain to a client that predates its replacement. TUF has the same limit. In a migrated
  deployment that key was on every publisher. Five confirmations for a change of root key would close it, but would make
  every cold client with an old file wait for them.
- Forged versions stay in mirrors and floors. Lowering a floor automatically would weaken the promise that versions never
  decrease, so the way back is manual.
- The owner's CA and the publishers' addresses are not in the document.

## Cost

Following documents took the npm package from 207 KB to 228 KB, past its limit of 220 KB. Compiling the client's control
code with `opt-level = "z"` and replacing one sort brought it to 218 KB. CPU time for a warm lookup in Node.js 20, on
20,000 x 4 KB, alternating on an overloaded host: 5.8, 9.6 and 9.8 ms before, and 7.0, 9.6 and 8.7 ms after. That
shows no difference beyond the noise.
