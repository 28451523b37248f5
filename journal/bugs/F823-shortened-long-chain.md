# F823: nodes adopted a long chain without its oldest documents

- **Found by:** An independent model tester, from a lead of an earlier one.
- **Symptom:** After 90 root rotations, one operator offered the newest chain without five documents. A reader with the first `client.toml` was refused for good.
- **Cause:** Any chain above 32 KiB counted as one that the owner had trimmed.
- **Fix:** That of [F762](F762-padded-chain-hides-stored-rotation.md): a node keeps its own older documents while they fit.
- **Cost:** None.
- **Test:** `storage/shortened_long_chain_excludes_readers.py`, and `node_serves_the_owners_chain_even_if_the_sender_drops_its_oldest_documents`.
