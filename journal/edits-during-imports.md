# Single edits during imports

## Problem

While 20% of 50,000 records were imported with changed titles, a tester's single edits waited up to 9.6 s, against 0.3 s
otherwise. The target is a p99 of 1 s at any table size. `experiments/edits-during-imports/measure.py` sends 8.3 title
edits a second, open loop, during each kind of bulk work.

With a release build of 0.3.1 and all 17 processes on four cores, it gave a p99 of 6.5 s during that import, 9.0 s during
one request of 10,000 titles, and 0.11 s without either. In a profile, the leader's four rayon threads had 44% of all
samples. Zstandard's level 15 on rewritten lists had over 25%, and no function of the indexer itself reached 2%.

A single edit could wait in five places:

| Place | Change |
|---|---|
| The sequencer, while it computed and compressed a bulk request's lists | A trial plan does that in the background |
| Its own version, which also took bulk requests and planned them | Only prepared bulk requests join a version |
| The global rayon pool and the API's 16 blocking threads, behind the compression of up to 40 import requests | Bulk work has its own pool, at niceness 5 |
| The interactive queue, behind parts of an import that have at most 16 operations because their values or rows are large | Several operations with an import id are a bulk request |
| Every node, while it applies one large version | Imports and reverts end a request after a number of titles that depends on the table's size |

I found the third and fourth by reading, and did not measure them apart.

## Options

| Option | Result |
|---|---|
| Refuse a large request with `too_large`, which the 0.3.1 editor answers by halving it | Not built. It would break programs that keep to the documented limits, and nothing in a request says that its sender splits it. |
| Commit the records first and their postings over several versions | Not built. Searches would list deleted records meanwhile, and the pending removals would need durable state that a 0.3.1 leader ignores. |
| Plan in the background, and replay the intervening edits on that plan | Not built. It needs a second implementation of every check. |
| Plan twice, and memoize the index work by its whole input (chosen) | The sequencer's plan is the same with or without the cache, so atomicity and preconditions need no new argument. |

## What failed

These runs are of the 50,000 records, with a development build on four cores of a host whose load average was 45 to 170.

| Design | Import | p50; p99 of single edits | A bulk version |
|---|---|---|---|
| Trial only, with the parts of 0.3.1 (about 3,300 titles) | 33 s | 0.10; 4.0 s | 23 MB, 1.2 to 1.7 s |
| Trial, and 200 titles a part at every table size | 331 s | 0.22; 2.7 s | 11.7 MB, 0.4 to 0.7 s |

I expected a version to shrink with its number of titles. A sixteenth of the titles rewrote half as many bytes, because
nearly every part changes the pair pages of common words. A fixed limit, which is what removing the exemption of small
tables amounts to, thus multiplies an import's work and gains little. The limit is now inversely proportional to the
table's size, down to 200 changed titles from 100,000 records.
