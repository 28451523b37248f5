# K10: a publisher of 0.2.0 confirmed restored mirrors

## Found by

A model developer, by reading. An independent model tester showed the loss with mirrors of 0.3.0.

## Symptom

Three 0.2.0 publishers and three mirrors were restored from copies. An acknowledged edit was lost, and its number got two
contents.

## Cause

A 0.2.0 leader takes a copied mark for a real one, and signs no acknowledgments. Mirrors that knew that they were copies
still took its confirmation, and sent it receipts.

## Fix

A mirror that is not intact sends no receipt to a publisher, and takes no confirmation from it, until it shows an
acknowledgment or the header of this release. Refusing only the confirmation would still let the leader sign an epoch above
the lost edit. The receipt's token dies with the process that sent the header.

## Cost

Beside 0.2.0 publishers, mirrors must be upgraded one at a time, and a lost disk needs five other mirrors. A new table needs
publishers of this release. Upgrading the publishers first avoids both.

## Test

`old_disks::restored_mirrors_do_not_support_a_leader_of_release_0_2_0`.

Since 0.4.0, a mirror ignores every publisher older than 0.3.1, and the test is `old_disks::mirrors_do_not_support_a_leader_that_states_no_group`.
