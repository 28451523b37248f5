# Everyday words: lay phrases in the index

## Problem

With the starter rules, a fitting guide was in the first five for 190 of 300 independent everyday and emergency phrases. The target is 90%.

A second set of 300 was written afterwards by another instance of the same model, which saw neither rules nor phrases. It was scored once: 228 without the
lay phrases and 295 with them. It is easier than the first set, which was not kept, and 70 of its phrases occur in the starter file.

## Method

I (a model) wrote and labelled four sets of phrases, which are `tests/data/everyday.jsonl` in that order: A (206), B (143, deliberately indirect), C (90) and D (65).
I wrote the lay phrases in three passes, each after seeing the earlier sets. **A set is a fair test only of the passes before it**, and even then it has the same author.
Figures in italics are not fair. All are counts on the 2,173 MedQuAD guides with the starter rules, and are deterministic.

| State | A | B | C | D | Development, tuning and held-out searches (80, 169, 220) |
|---|--:|--:|--:|--:|---|
| Before | 81 | 29 | 40 | 31 | 79, 168, 216 |
| The new choice of lists and 13 more crisis phrases, without lay phrases | 90 | 36 | 42 | 33 | 79, 168, 216 |
| First pass of phrases | *200* | 74 | 73 | 57 | 79, 169, 217 |
| Second pass | *204* | *141* | 75 | | 79, 169, 217 |
| Third pass | *204* | *141* | *89* | 59 | 79, 169, 217 |
| The same without rules | *204* | *141* | *89* | 59 | 78, 168, 216 |

The ranking's constants were chosen on B and C. The second pass gained only 2 on the set that followed it, so more phrases of mine will add little.

## Options

| Option | Result |
|---|---|
| 24 or 40 words of each text, instead of 12 | A: 81 to 90 and 92. B: 29 to 28. With lay phrases, A gains nothing and B loses up to 2. Each word costs a rewrite for every record, so 12 stayed |
| More synonyms | Not built. Every reader downloads them, and the phrases are three times their limit |
| Phrases as ordinary keywords | Not built. A keyword makes a hit exact, so "baby" and "fever" from two phrases would claim a guide |
| Words near each guide, from all-MiniLM-L6-v2 and the 40,000 commonest English words | In a Python model of the index, B rose from 76 to 79 with 11,000 postings, and to 82 with 57,000. It led `cashew` to Rickets and `steak` to Tetanus, so it was not shipped |
| The same model on the whole term, which would have to run on the reader's phone | A: 149 and B: 86 against the guides' texts, and B: 101 with the phrases too. This suggests a ceiling for B |
| Phrases from a small generative model | Not tried |
| **A reserved keyword whose words are only in the lists of their stems** | Chosen. It needs no new table format, and exports, history and reverts keep it. It needs index revision 7 |

## What each part of the search gains

Each row is against the one above it, or says otherwise, with the first pass of phrases.

| Change | A | B |
|---|--:|--:|
| Phrases alone, with the earlier choice of lists | 196 | 63 |
| Narrative words (`yesterday`, `grandma`, `keeps`) yield their lookups | 197 | 67 |
| Against that row: they also weigh half | 197 | 69 |
| Against the same: a correction to a word that no title has yields its lookup | 197 | 69 |
| Against the same: so does a correction of several edits | 197 | 68 |
| Against the same: a lower floor on the score | 197 | 70 |
| All of these, and narration from three words on | 198 | 71 |
| Against that row: a split of an unknown word yields its lookup | | 73 |
| Against the same: a fourth list | | 76 |
| Against the same: seven lists | | 78 |

A search has four lookups, of which the title list took one. A personal sentence now uses that one too, in a table with lay phrases and without pair pages, if it has no digit and
fetches the list of a word that no title had at the last build. A title equal to such a sentence is missed only if about 30 newer titles have filled that list, and the others lack it too.

Rejected: counting lay words as title words (B: 71 to 67), and demoting hits by their set of lay words (A: +2, development: -1).

## Costs

| | Guides | With lay phrases | Among 200,000 generated records | With lay phrases |
|---|--:|--:|--:|--:|
| Index, MB | 1.5 | 1.7 | 40.3 | 40.4 |
| Public page without rules, KB | 20.0 | 23.1 | 28.9 | 29.0 |
| Rewrites for each new record | 19.8 | 22.7 | 14.0 | 14.0 |
| Recall for two words | 98.7% | 98.6% | 97.6% | 97.6% |
| Held-out searches without rules | 206 | 216 | 190 | 209 |
| C, with the second pass | 41 | 75 | 26 | 57 |

Without lay phrases, the new choice of lists lowered no labelled score at either size. A large table does worse on C; I did not find out why.

## Wrong guesses

- The ranking's weights would matter. Changing any of them moved B by at most 3; the words and the choice of lists decide.
- The fourth list is always better. Without lay phrases, it let three words of a text outscore the one title word of a long question.
