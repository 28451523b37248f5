# Signed acknowledgments, and marks that a copy cannot pass for

## Problem

On df4192e, operators 6 and 7 missed 40 edits and mirrors 1-3 were restored together with their high-water marks. With
mirrors 4 and 5 on slow links, the five stale operators served. With the publishers restored too and 4 and 5 paused, an
acknowledged edit was lost. [old-disks.md](old-disks.md) had left two causes:

1. A signed manifest does not prove an acknowledgment, so an offer of fewer than 100 versions expired after 4 s.
2. A backup of a node's directory restores its mark, which then looked current.

## Options

Compared by argument, tests and the model checker, except where a time is given.

| Question | Rejected | Chosen |
|---|---|---|
| Evidence | Longer timeouts: any is too short for some link, and is a liar's delay. A field in the next manifest: changes the format, and the last edit has none. | A separate signed statement with the version number. It has no hash, since all nodes follow the highest number anyway. |
| When the editor is answered | At five receipts for the version, with the statement sent afterwards: publishers that stop just then leave the last edit without evidence, so offers would have to stay. | When five receipts name the statement too. It costs one more round trip and two fsyncs. |
| Transport | A new field: the decoders of df4192e reject trailing bytes. A new route: a pull can saturate the link before a second request completes. | Headers of the head request and reply, so the evidence arrives before any pull. A receipt without the header counts for both rounds; a liar gains nothing by omitting it. |
| Which statements hold a mirror back | Every one, always: under edits a mirror that follows its peers is always one version behind, and would never serve. | Its own stored one, and each source's up to the first reply after the lost receipts have expired. |
| Leases | Tell scan servers the newest acknowledged version after every restart of the mirror: a rolling restart under edits would refuse lookups. | Withdraw only what this process has granted, with the existing message. |
| Detecting a copy | Inode and birth time: `cp -a` over the existing file keeps both, and some file systems have no birth time. A second file that is never written: tools that skip unchanged files leave it alone. | Those two, and an upper bound on the change time, which no copy can set. A write sets the change time, so the bound is 100 ms ahead and the write is repeated if it took longer. |
| Marks of df4192e | Trust them: the backup taken just before an upgrade is the likeliest one to be restored. Guess from birth and modification times: wrong for a copy in place. | Incomplete, but still a lower bound. An upgraded mirror needs a leader or five other intact mirrors once. |
| A copy's mark | Discard it. | Keep its version and acknowledgment, which are still true. |
| Copied mirrors without a leader | Let all seven that agree count, as the leader does: with two liars and three copies, only the publishers have the edit. | They wait for a leader or five intact mirrors. |

Deleted: offers, their two timeouts, dismissal, the evidence request before a pull, and the rule that version v proves
v - 100. That also ends the veto of a liar that alone holds the first version after an override.

## Measurements

Median wall time of 50 spaced `tpir put` commands in ms, release builds, local cluster on four cores, alternating. The
host and its disk were shared, and their noise exceeds the difference. The second round appears to cost a few ms.

| Build | Six runs |
|---|---|
| df4192e | 84, 54, 41, 20, 25, 49 |
| With acknowledgments (and other changes of the same release) | 85, 79, 42, 24, 32, 32 |

| Check, at 40 lookups/s on four cores | Result |
|---|---|
| `restored-quorum`, seeds 1-8, development build, four schedules at once | Nothing stale or lost. Seed 3 failed: after the recovery, 2 lookups timed out and 5 were late, while the generator ran 512 ms late and Raft kept losing its leader. |
| The same, seeds 3 and 9, release build, two at once | Passed. Seed 9 restores the publishers while two mirrors pause. CPU starvation is the likely cause above, but that is not confirmed. |
| Nine other recovery scenarios, seeds 1 and 2; two rotation scenarios and `publisher-disks-lost`, seed 1 | Passed |
| The planted bug `ignore-newer-versions`, seeds 4 and 7 | Seed 4 reported 5 stale answers. |

Two rolling upgrades from df4192e, one with the publishers first and one with them last and an operator down, refused
none of 941 lookups and 726 edits.

## Wrong guesses

- I first completed a publisher's mark at any appended version, as the old mark did. A restored replica that replays a
  less old backup's Raft log would then vouch for it. Only a leader that has begun its epoch completes a mark, its own
  and then its followers'.
- The old withdrawal was decided before the deltas were read, and named the stored version instead of the acknowledged
  one. The model refutes that order: the deltas take the scan server past the version, and it keeps its lease.
- One refused `tpir get` after a restore proves nothing: scan servers that are still starting refuse too, and so does
  the editor's own floor. The tests repeat the lookup as a new reader.
- The harness's power loss rewrote every file, which now reads as a copy. It rewrites only files with unsynced changes.

## Left undone

- Three hosts rolled back block by block, with nothing newer reachable, still look like a power cut.
- If such a mirror receives the missing versions from a source that has had its turn, its stale lease only expires.
- A new leader gives each mirror 2 s. If every publisher and three mirrors are rolled back block by block, a mirror
  that needs longer for a TLS handshake counts as unreachable.
- Beside publishers of df4192e there are no acknowledgments and no offers, so the publishers should be upgraded first.

## Rules and constants of release 0.4.0

### When a mirror reports a head

Without a leader, it first waits 4.4 s for its earlier receipts to expire, and until every source has replied or timed
out. It keeps asking those that timed out until a leader confirms its head. If one then shows an acknowledgment above
that head, the mirror withdraws the head and its scan servers' leases at once.

A disk becomes *intact* when the mirror has caught up. It is not intact while it is behind the high-water mark or a
scan server, or while the mark is incomplete. An erased or damaged table beside a complete mark is thus merely an old one.
