# K37: suspensions, long root chains and the disk bound

## Found by

The developers, by reading.

## Fix

A scan server stores its suspension beside its root document; see F61.

The disk bound held for an incompressible table of 76 MiB, in one run of ten imports that each replaced half of it. Mirrors
peaked at 174 of the allowed 229 MiB, and publishers at 257 of 357. In a relayout, they took 237 of 305 and 312 of 509.
It was not measured at the production size.

## Why some limit on rotations remains

A reader that trusts only root key 0 can trust key n only through n signatures. A shortcut would need key 0, which a rotation exists to
give up. Take two executions: the owner has rotated n times; or a thief of key 0 has, and one lying operator serves that chain. The chains
are equally valid, so whatever a reader downloads, verifies and stores in the first, the liar can impose in the second, for any n. A reader that
bounds that work refuses some honest chain, and one that does not can be stalled by one operator.

The bound is 64 KiB, or about 130 rotations, as the runbook states. A larger one, or a chain in pages, would raise that number but not remove
it. Beyond it the reader refuses, and works again with a newer configuration.

## Test

`revocation::a_restarted_scan_server_keeps_revocations_and_the_suspension_while_every_other_node_is_down`, and
`keys::keys_rotate_after_the_root_chain_has_reached_its_size_limit` for the expected failure.
