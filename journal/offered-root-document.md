# Which root document a relay offers

A reader seals only to five announcements of exactly its own root document. Release 0.4.0 offered the newest document that the relay knew, so a
relay had no quorum from the first node that showed it one until the fifth mirror had it: about a second in plain use
([F1073](bugs/F1073-root-change-sends-readers-direct.md)), or without end ([F1071](bugs/F1071-unpublished-root-disables-relays.md),
[F1072](bugs/F1072-root-document-strands-scan-server.md)).

## The decision

The relay still adopts a document at once, which closes revoked links, moves links to a new operator and drops the manifests of retired keys. Its
view offers the newest document under which five operators serve, or else the one under which the most do.

- It keeps an announcement that a link has replaced with one of another document, until it expires. Scan servers hold that secret for 30 s longer.
  Without this, three operators on one document and four on the other give no quorum.
- Every announcement is verified against the newest document's revocations and operators.
- An earlier document counts only while three operators announce it. A relay that starts with a newer file takes it from a link, and verifies it
  from the configured root key.
- A scan server offers its document to its mirror. It withholds a retirement or revocation that only its deployment file has. The first version
  withheld only retirements, and a test of `root_readers.rs` showed one scan server then revoking three operators without a publication.

No reader's rule and no message changed, and no announcement lasts longer, so a relay can still hide a document for only 120 s. A revoked scan
server knows the previous secret, but its link is closed, so it receives no ciphertext from the relay.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Clients wait longer for a quorum | It leaves clients of 0.4.0, and the cases without an end |
| The relay adopts a document only from five operators | It would keep links to revoked nodes, and three against four still has no quorum |
| Switch when as many operators announce the new document as the old | One liar could then hide every revocation for 120 s through honest relays |
| Mirrors announce both documents | It extends the 120 s |
| Relays spread their document | A relay is the least trusted node, and has no link to a mirror |
| Scan servers spread only documents that they have adopted | A direct reader would learn an unpublished one from a scan server, and could use no relay until the publication |

## What remains

- A reader that already holds the new document needs five announcements of it. That is the case for up to 2 s after a direct lookup, and until the
  publication if the document has an unpublished retirement or revocation, or if only a faulty operator shows it.
- If two of the first five announcers lie, readers have too few operators until two more mirrors have polled, which takes up to 2 s.
