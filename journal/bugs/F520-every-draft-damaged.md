# F520: a logged switch whose drafts are all damaged stops edits

## Found by

A model developer, as the rest of F323.

## Symptom

No edit until every `raft.redb` is deleted. No edit is lost.

## Cause

Nobody can apply the committed entry, and nobody can show that it was never signed.

## Fix

Open. Skipping the entry was designed and not built: each replica would decide alone, since the state machine is blocked, and
`summarize_content` would still count the entry as committed. The log and the runbook now name the remedy.

## Cost

None.

## Test

The script with `--damaged-drafts`, as an expected failure.
