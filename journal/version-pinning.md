# One version for a group of lookups

## Problem

A search's pages are named by their lower bounds. When an import split a page between two rounds, the next round asked
for pages that no longer held the title, or no longer existed, and reported no hits as exhaustive. With an index whose
leaves move in every version, `search_finds_a_title_while_other_titles_are_imported` fails on the old code.

## Options

All were decided by reasoning about two liars; the tests in `pinning.rs` replay the attacks against the chosen design.

| Option | Why not |
|---|---|
| Compare the rounds' versions and restart if they differ | At five versions a second, nearly every search restarts |
| Pin, and restart when the floor passes the pin | Concurrent lookups starve a search |
| Pin, and restart from the current floor | Liars answer the first round at a version that only three honest operators serve. That raises the floor; they refuse the second round, and repeat this forever |
| Expire the pin as soon as a round stalls after a refusal | Two false refusals and one slow honest operator restart the group forever |
| **Order the group at its start, keep its list of candidates, and double the wait on each restart** | Chosen |

The cost was that a group's version could be below that of a lookup which started later and returned earlier. The fix of K8 orders a
group at its end instead: its rounds no longer raise the floor, and a reservation keeps it from starving. A group must finish within
the operators' 30 s lease.

## Rules and constants of release 0.4.0

### Pinned lookups

The version has expired when three operators claim not to serve it, or when a full query at it fails and some operator
has refused it. The group then finishes its round, discards its rows and restarts with the next candidate, whatever the
keys. After seven restarts, a group older than the lookup timeout is refused as `timed_out`.
