# F520: a logged switch whose drafts are all damaged stops edits

## Found by

A model developer, as the rest of F323.

## Symptom

No edit until every `raft.redb` is deleted. No edit is lost.

## Cause

The state machine waited for a snapshot of a version that no node could sign, and a new leader waited for the state machine.

## Fix

The state machine passes a switch whose draft it lacks, and the table is copied as for an installed checkpoint. A leader whose
committed version no replica offers after 5 s compares its predecessor with the mirrors, by the rule for a lost log: all seven
must agree, and no acknowledgment may be newer. Its epoch then skips the number. Unlike a leader with a lost log, it adopts only a
version that its log names.

An earlier design had each replica decide alone to skip the entry. It was not built, since one replica cannot know that nobody has
signed the version.

## Cost

In this state edits need all seven mirrors, or `tpir table recover`.

## Test

`relayout::edits_resume_in_the_old_layout_if_every_draft_of_a_committed_switch_is_lost`, which fails without the change to the
state machine, and the script with `--damaged-drafts`. The model has the action `LoseDrafts`.
