# Retiring a signing key

## Problem

Release 0.2.0 let nodes accept a retired key up to `last_version`, and told the owner to guess high. With the table at
version 211 and `last_version` 1000, one mirror offered a version 910 that the retired key had signed. The next leader
adopted it and signed on top with the new key, and a reader got 500 mg for 5 mg.

## Options

Nothing was chosen by benchmark.

| Option | Outcome |
|---|---|
| An exact version number | A thief can also sign another manifest with that number, or a lower one |
| A hash, and proofs of ancestry for older versions | Versions arrive oldest first and `previous_hash` points backwards, so a node would need every manifest up to the named one before it could append the first. That is a new route for a rare case |
| A hash, and nothing else of that key from the network (chosen) | A node that missed the old key's last versions takes a snapshot. The log holds about two minutes of versions at the highest rate, and a rotation restarts every publisher, so it often needs one anyway |
| A new document format | Clients of 0.2.0 would reject the chain. They ignore bytes after the last field, which the signature covers, so the hash goes there |

The chosen rule needs no hash to be safe, so it also repairs the documents that 0.2.0 published. The hash has two uses:
empty mirrors can copy a table whose head has only the old key, and a node can tell that its own head is forged.

A node's own disk is the remaining way in: a replica can copy a forgery before it hears of the retirement. A leader whose
head Raft did not commit therefore polls for root documents and verifies the head again before it signs.

## Wrong guesses

- Setting a mirror's forged table aside was not enough. Its scan servers still reported the forged version, which the
  mirror took for one that it had held, and all seven waited for it. Scan servers now unload such a version.
- The routine rotation is no answer to a theft. It restarts the leader while the stolen key is valid.

## Not solved

A leader cannot tell a forgery with a valid key from a version that it lost in a restore.
