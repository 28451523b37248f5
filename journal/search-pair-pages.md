# Common words in a large table, and revisions of the index

## Problem

Among 2M generated titles, [the ranked index](search.md) had a recall of 36% for two words and 16% for three. The target
was 90% in 200 KB, in one round, with readers of df4192e still working. A lookup costs about 2.6 sqrt(I), and the old
lists (99 MB) had to stay. Four lookups leave room for I = 117 MB, and three for about 200 MB.

## Revisions

Old readers reject any new field of the public page, so the extension is stored as vocabulary entries that no term can
match. New postings are only additions. An old publisher cannot maintain them, so the statistics that it reads say that
one more change needs a rebuild; that change also drops the revision, which makes a new publisher rebuild in turn. Both
directions were run with the released binary.

Signs and numerals need no new terms: postings carry titles, so the reader compares them. Inner words do.

## Which titles to keep

A prototype counted postings among the 2M titles, with unbounded pages and without stop words in the terms:

| Kept for each pair of words | Postings | Recall, 2 / 3 words |
|---|---|---|
| All | 25.3M | |
| 10 titles | 6.9M | 99.8 / 72.5 |
| 32 titles | 10.6M | 99.8 / 86.6 |
| 10, and 2 for each more frequent third word | 9.1M | 99.8 / 90.6 |
| 10, and 5 | 10.3M | 99.8 / 97.1 |
| **10, and 10** | 11.3M | 99.8 / 99.9 |

Only a code of about 8 bytes a posting fits, so pages are range-coded with the vocabulary's words: 84 MB. `cabac` has the
right interface but is LGPL, so `constriction` codes the bits. Two rounds were rejected on paper, at five lookups or more.

Real pages stop at 3 KB, which sets the row width, and some sampled terms have a stop word. Three-word recall:

| Variant | Pages | Recall |
|---|---|---|
| The page of the two rarest words | 81 MB | 89.3 |
| Of the rarest and the most frequent | 82 MB | 83.7 |
| Either, by hash | 84 MB | 87.3 |
| By hash, with 1.6 times the pages | 102 MB | 91.0 |
| **The two rarest, and the other page as a second lookup** | 81 MB | 91.4 |

A wrong guess: spreading the triples of words that always occur together ("spina bifida") would relieve full pages.

## Relevance with three lookups

Successes of the development / tuning searches among 2M titles. df4192e has 63 / 110.

| Change, cumulative | |
|---|---|
| A pair page takes one of three lookups | 56 / 100 |
| Short titles are certain to be in their page, which replaces the title list; long or misspelt terms skip the page | 59 / 105 |
| The first screen demotes titles with the same words of the term | 60 / 108 |
| Lower priority for initial lists | 61 / 109 |

Exempting fully covered titles from demotion changed nothing clearly. Skipping the page for unfinished words too cut the
recall of two five-letter beginnings to 40%; with the page it is 82%.

## Results

The held-out searches were first run after this tuning, and once more at 2M after the change for unfinished words.

| Held-out successes of 220 | df4192e | Now | With the starter synonyms |
|---|---|---|---|
| 2,173 guides | 206 | 206 | 216 |
| Among 1M titles | 177 | 179 | 197 |
| Among 2M titles | 173 | 176 | 194 |

The starter rules were written after seeing the tuning searches' failures, and without seeing the held-out ones.
On 1,000 newly sampled titles of 2M, recall is 95.5% for two words and 92.7% for three.

The index grows from 99 to 182 MB, and a new title rewrites 9 records instead of 3. A lookup takes 44 KB instead of 32,
which old readers pay four times. A cold `tpir search` moved 220 KB, TLS handshakes included: 133 KB of lookups, 32 KB of
vocabulary, and the directory and connections. The browser package grows by 22 KB with both changes.

## Left open

- `is_weak` has no tuned threshold. On the guides, 8 of 12 weak results had a fitting hit, against 95% of the others.
- A word outside the vocabulary has no pair pages, and its own list can overflow.
- Deletions thin a pair's ten titles until the next rebuild.

## Revision 3: from 220 KB to 196

Counted at the sockets, a cold search was 132 KB of lookups, 33 of directory, 32 of vocabulary and 23 of connections.
Rows were only 72% full, since 3 KB pages pack badly. The table has 2M titles and values of 300 bytes.

| Change, in order | Three lookups, directory and dictionary, KB |
|---|---|
| None, with rows of 5,120 bytes | 160.6 |
| **Round each separator within the range that moves no record** | 154.8 |
| A dictionary for the lists, of 8; 16; 32 KB. **10 KB** was chosen | 149.6; 151.6; 156.7 |
| Not kept, each after the 8 KB dictionary: saturation 0.8; keys that give pages low signatures; eight separator values | 149.0; 148.6; 150.9 |

That left 10 KB to take from pages and vocabulary. Stop words of five letters or more first became second terms of pages.
Recall is over 3,000 terms. *Utility* orders a full page by how many titles have each word set, instead of in turns.
*Literal* is the likelihood of an unknown word's own list.

| Page bytes; posting bytes per page; word bytes; literal; utility | Lookups and directory + vocabulary, KB | Recall, 2 / 3 words | Development / tuning |
|---|---|---|---|
| 3,072; 17,000; 72,000; 0.7; no | about 145 + 32 | 96.6 / 93.9 | 59 / 111 |
| 2,048; 17,000; 72,000; 0.7; yes | 134 + 32 | 93.8 / 88.0 | 59 / 112 |
| 2,560; 28,000; 56,000; 0.7; yes | 133 + 26 | 91.5 / 84.1 | 58 / 109 |
| 2,048; 12,000; 56,000; 0.88; no | 140 + 26 | 95.1 / 90.6 | 57 / 106 |
| **2,048; 12,000; 56,000; 0.95; yes** | 140 + 26 | 95.9 / 92.2 | 57 / 107 |

Zstandard's level 19 takes another 1 KB from the vocabulary. Wider rows were expected to save 2 KB, and saved 0.4.

The cost is relevance: 173 held-out successes instead of 176, as with df4192e, although the earlier table's value size was
not recorded. On a cluster, 47 of 50 cold searches moved 196.0 KB, and three moved 220 to 245, in multiples of one resent
query. With the starter rules, all 50 moved 199.3. Beside a build on the same cores, 12 of 20 had such extras. A reader of df4192e
makes four lookups, moves 240 KB, and found exact titles. A stored index of revision 2 was searched, then rebuilt by itself.
Not measured: 1M titles, values of 4 KB, and how fast edits undo the rounding of separators.
