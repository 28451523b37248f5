# Where the known answers come from

## Problem

Two faults were found by reading the first release's check.

- It computed its expected answer from the buffer that it then wrote to the matrix. A bit that flipped earlier, for
  example while a delta waited in the mirror's cache, entered both and stayed in every replica until its next load.
  The same held for a stored Merkle node whose old value went into a proof tier's delta.
- It had one query. In the GFNI layout a byte is one column of eight rows, and the symbols of a random subset of eight
  rows sum to zero about one time in eight.

Either fault lets a memory error reach answers. Verification then fails only for some values of that operator's share,
which is a fourth share for three colluders who watch for the retry.

## Options

Only the last was built. The others were rejected on paper.

| Option | Cost or gap |
|---|---|
| Send whole old and new rows, and let each scan server verify and pair them | Every shard receives whole rows of both halves: 35 times the bytes for an edit that changes 6.5 blocks of 114. Every replica hashes them. |
| The mirror computes the eight expected answers | It must know each server's masks, bands and delta chunks, so its cache no longer serves all replicas. Eight rows on the wire for each changed band. |
| An ordinary checksum on each message, verified after the known answers are updated | Sound for lasting errors, but the expected values still come from the written buffer, and eight full-width answers make each written row cost eight more row additions. |
| **A linear checksum of each block, which accumulates into checksums of the answers** | 6.25% more bytes in the feed. The mirror needs no secret, and one cached delta serves every shard and replica. |

The checksum is the CRC-32 of each 64-byte plane, without its inversions. A scan only XORs planes, so the checksum of an
answer is the same XOR of the rows' checksums. This holds for GF(8) shares and for binary masks, and for each matrix by
itself. Eight expected checksums are half the size of the one full-width answer that they replace.

XOR-folding a plane to one word would be faster, but two flips at the same bit of different words cancel.

## What ties the checksums to the signature

The mirror reads each row three times: checksums, hash, blocks. It sends the hashes that it computed, not the stored
ones, and the scan server checks them against the signed roots. An error before the hash changes the hash. An error
after it reaches the blocks but not the checksums. The store needed no change, although it keeps no old leaf hashes.

The scan server checks old hashes by computing the update in reverse, back to the previous root. The reverse changes are
also a second, verified copy of the tiers' deltas, so they give the tiers' checksums at no further cost. Every shard now
keeps the trees, not only the one with the proof.

A linear checksum cannot cover a row's position, so blocks and checksums travel in two lists, each with its own
positions. The first sketch had one list of (blocks, checksums): a corrupt length would have dropped both unnoticed. The
delta log's versions and row sets have a parity word for the same reason.

## The masks

Eight independent random masks would miss one byte error in 2^24 with GF(8) symbols, but one in 2^8 with binary masks.
The masks are therefore drawn so that, for each plane and each eight adjacent rows, they form an invertible 8 x 8 matrix.
No error within one byte escapes, in either layout.

## Cost

One thread of a busy 32-vCPU Zen 5 host, `opt-level = 2`, best of nine, for a row of 114 blocks (21.9 KB):

| Step | Time | Runs |
|---|---|---|
| Row hash | 6.6 us | Twice for each changed row, once for each loaded row |
| Checksums of all blocks | 6.9 us | Only on changed blocks, and on a shard's loaded blocks |
| Pairing, as before | 1.4 us | |

So a changed row costs the mirror 14 to 20 us more: under 4% of a core at 833 edits/s if an edit changes two rows
(calculated). The kernel scans seven more queries in each batch.

## Format 2

The design carried over. A row is now one plane, so the mirror sends one CRC for each 64 bytes of a changed row, and the
scan server adds it to the planes that the row enters. The eight queries are binary masks, which check the stored planes
for both kinds of query. Each matrix has its own expected values. A loaded matrix is scanned once before it is served or
reported as ready, so a corrupt draft cannot wait for the switch.
