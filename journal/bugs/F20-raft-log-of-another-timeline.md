# F20: a Raft log from before a recovery ends healthy replicas

## Found by

An independent model tester, on release 0.3.0.

## Symptom

One restored replica won the election with its higher term. The others exited in a loop, or lost committed history.

## Cause

Terms and indices start again after every log is lost, and recur after a majority is restored. Raft ordered the logs by them alone.

## Fix

Requests and vote bounds carry a `LogSummary`: the newest logged version, and the newest committed entry and version. A leader proposes
only when all earlier entries are committed, so a log proves its commit point after a restart too, without trusting the store's head.

- A log that ends below another's committed version cannot lead it or bound its vote. At a start it is replaced by that checkpoint.
- A running replica replaces its log if the leader's cannot continue it, or if it is obsolete and still outranks a candidate. Raft
  restarts inside the process. The entries' history batches are saved first.

Installing the peer's checkpoint, instead of emptying the log, keeps a second restart from looking like a lost disk.

Rejected: a group id, which orders nothing and misses a restored majority. Rejected: ranking tied timelines by log id, which
deadlocked on paper when neither had committed the other's newest version.

The first version panicked in 2 of 31 rounds of `backup_from_earlier_raft_group`: the old vote named another replica in a term that this
replica had not reached, and openraft adopted it while it went on campaigning in the old term. Replies now rename such a vote.

A follower whose unapplied entries share ids with the leader's can still confirm one epoch entry that it lacks; the next request replaces
its log. The model shows that this never reaches an edit.

## Cost

A replica that restarts under edits takes its missing versions and history by copying, not from the Raft log.

## Test

Three tests in `timelines.rs`, and the model `timeline.rs`.
