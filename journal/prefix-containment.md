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
| Shares for the credentials' actual prefixes | Exact, but the index builder and the readers would need a public list of them. Not built |
| Shares for key namespaces, which end in `/` or `:` | Chosen. No format changes, and keys without either keep their order |

Hyphens are no separators: `asthma-adults` and `asthma-children` would share a turn, and rank below unrelated keys.
The turns are needed in the lists, the pair pages and the reader's results, since a list holds more than the 50 hits.
