# Containing a credential with key prefixes

## Problem

After reservations, ranks and row widths were limited, a credential for `es/` could still add records without a limit.
It could also hide another prefix's guide: with 600 rank-0 copies of its title, or 1,000 in a table with pair pages, a
search no longer returned the guide. Pins and synonyms add no path, since such a credential cannot set them.

## Quota

None of the options was timed.

| Option | Verdict |
|---|---|
| The size of all records under the prefixes | Needs a table scan by each new leader, and stored credentials with large prefixes would start over their quota |
| A counter in the credential's record | Changes a format that an older leader must read during an upgrade |
| A counter of net growth in a record of its own | Chosen. It survives recovery like a credential, and costs one more row for each request |
| A limit that follows the table's size | Editors raise one another's limits without a bound. The default is fixed at the first edit instead |
| Compressed bytes | A relayout changes them, so a deletion would not return what the put had cost |

Counting only content would miss the index: each word of a title gets lists that repeat the whole title, so that cost is
quadratic in the title's length. The quota includes an estimate of it.

A deletion by another editor, including a revert, does not lower the counter. The owner raises the quota or revokes.

## Search

| Option | Verdict |
|---|---|
| Refuse copies of another prefix's title | Shorter titles, or the title with punctuation, displace the guide too |
| Refuse an edit that evicts a posting | Honest additions to a full list evict too, and a relayout bypasses the check |
| Shares for the credentials' actual prefixes | Exact, but the index builder and the readers need a public list of them. Built second: see below |
| Shares for key namespaces, which end in `/` or `:` | Built first. No format changes, and keys without either keep their order |

Hyphens are no separators: `asthma-adults` and `asthma-children` would share a turn, and rank below unrelated keys.
The turns are needed in the lists, the pair pages and the reader's results, since a list holds more than the 50 hits.

## Search, second attempt: the credentials' own prefixes

Namespaces left three ways to hide a guide: a prefix such as `es-`, which df4192e could store; a prefix nested more than
three deep; and one credential with 15 prefixes, whose 15 turns of eight filled the 50 hits. A better match also removed
partial ones through the relative score threshold.

The public page now lists each credential's prefixes as one *scope*, and namespaces are gone. The sequencer adds a scope in
the version of its first edit. A relayout adds those of all stored credentials and keeps those of revoked ones, whose
records remain. The index's revision rose to 2, so every stored table is rebuilt once, which brings back evicted guides.

| Option, none timed | Verdict |
|---|---|
| Turns at every byte of the key | Needs no list, but reorders tables that have no restricted editor |
| Round robin among scopes | Promotes weak hits of small scopes, and an outer credential gets the turns of all nested ones |
| Only delay a scope that is five entries ahead of all others, innermost first | Chosen. A record outside a scope never moves down |
| Shorten prefixes when the list exceeds 32 KiB | Neighbours could crowd each other again. The edit is refused instead |

Readers of df4192e get the protected lists, but order their 50 hits as before.

## History

The quota counts net growth, so rewriting one record was free, and 30 puts of 3 KB emptied a history of 100 KB. A
reservation has no entries, but its batch's header did the same more slowly.

| Option | Verdict |
|---|---|
| Expire the heaviest editor's chunks first | Never refuses, but a leaked token could erase its own edits and the values that they replaced |
| A fixed fraction for each credential | Several credentials still fill the history |
| One pool for all credentials with prefixes | One of them blocks the others |
| **Half of what the other such credentials leave** | Chosen. Their sum stays below the limit, and a newcomer always has room |

The cost is that a credential at its share cannot edit until its history expires or `history.max_bytes` is raised.
