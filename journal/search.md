# Ranked search in one round

Large tables have since gained [pair pages](search-pair-pages.md).

## Problem

The [B+ tree](search-tree.md) matched word prefixes exactly, and every word had to match. Of 84 realistic searches, 28
had a fitting guide in the top five. At 2M titles it took seven lookups of the whole table in three rounds, 4.4 MB.

With a matrix of I bytes for the index, a lookup costs about 2.6 sqrt(I). The budget was 200 KB, which at I = 100 MB is
four lookups, a directory and 40 KB of public data.

## Method

`examples/evaluate.rs`, on a 32-vCPU Zen 5 host at a load average of 50 to 220. Quality and sizes are deterministic;
times are not. All searches are model-labelled. Scores below are top-five percentages for development (80 searches) /
tuning (169), first on the 2,173 guides and then among 1M titles from `generate_text_table.py 1000000 1024`.

The held-out set was run three times, after all tuning, and the ranking has not changed since:

| Run | Result |
|---|---|
| This index, guides | 206 of 220, 93.6% |
| This index, among 1M titles | 177 of 220, 80.5% |
| tantivy, guides | 183 of 220, 83.2%, with each of three boosts. Without fuzzy terms 158; titles only 149; neither 125 |

Among 1M titles tantivy scored 10 of 80 and 14 of 169 at best. That says more about the test than about tantivy. The
generated records are cut from the same guides, so most of their hits would serve a reader, and count as misses. The
figure measures whether the general guide with the short title comes first, which BM25 does not try to do.

## Structure

Rejected on paper, not built:

| Option | Why not |
|---|---|
| Keep the rotations, with the branch level as the public page | Seven copies of each title make 250 MB at 2M, and 100 KB or more of separators that change at every split |
| Postings of title-list numbers, intersected, then the titles | Complete lists in about 20 MB, and the best recall for several common words. But two more lookups (60 KB), a second round and a third delay |
| Spelling by private lookups of deletion variants or sound codes | A lookup for each word, before knowing which words matter |
| Hash a record by its two rarest words instead of its whole title | Only one three-word subset in five has both, and long topics overflow |
| A Bloom filter of the text in each posting | 16 bytes or more on 45, and every edit of a text rewrites all of its lists |

Chosen: bounded posting lists that carry titles, a public vocabulary, and one complete copy hashed by the whole title.
The old journal rejected bounded lists because a deletion cannot bring back a dropped title. Relayout now can. A record's
postings depend only on it and the vocabulary, so removal is exact with no forward index.

The price is recall for a specific title by two or three common words: 37% and 26% among 1M generated titles, where the
tree had 96% and 76% on its own synthetic million (another set). On ICD it fell from 99% and 96% to 95% and 91%.

## What each part gains

Each row changes one thing. The base is the design before the last change to pair lists.

| Variant | Guides | Among 1M | Index at 1M | Rewrites per new guide |
|---|---|---|---|---|
| Base | 92.5 / 88.2 | 80.0 / 71.0 | 83 MB | 19.6 |
| No words from the text | 78.8 / 65.7 | 67.5 / 56.8 | 74 MB | 7.9 |
| 3 lookups | 92.5 / 86.4 | 77.5 / 68.0 | | |
| 5 lookups | 93.8 / 88.2 | 80.0 / 72.8 | | |
| 8 lookups | 92.5 / 88.2 | 80.0 / 72.8 | | |
| Lists of 3,072 bytes | 92.5 / 88.2 | 78.8 / 71.0 | 80 MB | 19.2 |
| No pair lists (chosen at this size) | 92.5 / 88.8 | 81.2 / 71.6 | 63 MB | 19.1 |
| No vocabulary: a table grown from empty (final design) | 91.3 / 82.2 | | | |

The first version scored 93.8 / 78.7 and 72.5 / 58.0. Five changes together gave 92.5 / 83.4 and 77.5 / 68.0: demoting
near-duplicates, a floor under the weight of common words, a floor under the quality of a text match, a third wrong
letter in long words, and priority for each word's own list. One pass of coordinate search over 37 constants followed.
Its objective was a sum of four reciprocal-rank scores, about 3.1:

| Constant | Change in the objective |
|---|---|
| No demotion of near-duplicates | -0.068 |
| Prefix list before the typed word's own list | -0.065 |
| 8, 18 or 30 words from a text, against 12 | -0.022, -0.009, +0.012. Twelve stayed, since each can cost a rewrite |
| Text matches counting 1.3 times towards the title's share | +0.015. Rejected: it ranks a mention above a title, which helps only because generated titles are distractors |
| Exponent 1 on the title's share, against 0.6 | +0.016, mostly among the generated titles. 0.75 was chosen |
| 10 or 40 text postings in a list, against 20 | under 0.005 |

Brand names stay at 36%. A drug that a guide names once is rarely among its twelve words, and some are not in any text.
Keywords are the remedy.

Recall on ICD for two / three words, by pair lists:

| Paired terms | Pair list fetched | Recall | Index | Rewrites per title |
|---|---|---|---|---|
| None | | 88.0 / 79.0 | 6.6 MB | 6.2 |
| 3 | After the words' lists | 90.8 / 79.9 | 9.4 MB | 8.6 |
| 3 | First | 90.8 / 87.1 | 9.4 MB | 8.6 |
| **4** | **First** | 94.9 / 90.4 | 11.0 MB | 10.3 |

Among 1M titles only one pair for each title fits. It raised two-word recall from 37% to 41% for 20 MB, and was dropped.

A wrong guess: prefix lists are needed only for words outside the vocabulary, which completes the others. Three lookups
reach too few completions. Listing every title word raised four-letter recall from 87% to 100% on ICD and from 89% to
99% among 1M titles, for 2 more rewrites per title.

## Edits

With the guides among 50,000 generated 4 KB records, replacing all 50,000 in batches of 1,000 moved the successes from
68 / 130 to 66 / 130. A rebuild gave 68 / 126. Inserting a sentence into a text rewrote 1.0 lists on average.

## Building

The builder runs inside the pass that compresses the table, so threads share 4,096 locked shards. 2M x 4 KB took 259
CPU-seconds and 1 GB. On the overloaded host, wall time for 1M titles ranged from 8 to 84 s, and a profile showed threads
yielding on contended shards. They now set such postings aside. Three alternated pairs gave 20 against 8 s, 16 against
15 s and 28 against 27 s, so the gain is not established. It was never measured on an idle host.

## The round delay

One round still needs a delay before it: a cold client's choice of lookups falls between two requests. Native times in
ms, best of seven, on that table:

| Terms | Slowest choice | Median ranking | Slowest ranking |
|---|---|---|---|
| Labelled searches | 0.24 | 0.85 | 1.8 |
| Whole titles | 0.29 | 1.1 | 3.1 |
| 300 bytes of misspelt text | 1.7 | 1.8 | 4.9 |

Decoding the vocabulary adds 2.4 ms to the choice, for every term. The reference workload took 2.4 ms. Eight times that
leaves a factor of four over the worst case. It is a margin, not a proof.

## Visits against f65740c

100,000 x 4 KB text, warm clients, one scan thread for each operator, three alternated runs of 10 s. The CPU time is that
of all mirrors and scan servers. f65740c has no visits, so it ran eight lookups for each. It was a release build, and
the new one a development build. The load average was 150, so this is rough.

| | Offered visits/s | Visits per CPU-second | KB per visit | Refused |
|---|---|---|---|---|
| f65740c | 100 | 23.5, 19.6, 16.9 | 1,551 to 1,718 | 12%, 0.2%, 0 |
| New | 100 | 35.6, 28.8, 44.0 | 161 to 175 | 0 |
| New | 400 | 110.5, 91.0, 139.3 | 159 to 203 | 49%, 0, 0 |

No run met a p99 of 250 ms on that host.

## Left open

- Stemming and stop words are English. Other languages get prefixes and spelling correction only.
- The vocabulary holds about 9,000 words. GeoNames has far more, and four-letter recall there is 50%.
- `is_exhaustive` is often false although nothing is missing, when no lookup was left for a prefix list.
