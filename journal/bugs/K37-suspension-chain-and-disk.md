# K37: suspensions, long root chains and the disk bound

## Found by

The developers, by reading. The part about root chains is open.

## Fix

A scan server stores its suspension beside its root document; see F61.

The disk bound held for an incompressible table of 76 MiB, in one run of ten imports that each replaced half of it. Mirrors
peaked at 174 of the allowed 229 MiB, and publishers at 257 of 357. In a relayout, they took 237 of 305 and 312 of 509.
It was not measured at the production size.

## What remains

A chain has at most 64 KiB, which bounds what a liar can make a reader download and verify. Reaching further back would need a
chain that is fetched in pages, in every client. That was not built.

## Test

`revocation::a_restarted_scan_server_keeps_revocations_and_the_suspension_while_every_other_node_is_down`, and
`keys::keys_rotate_after_the_root_chain_has_reached_its_size_limit` for the expected failure.
