# Search: tokens by a closed rule, and an upgrade without the old tokenizer

## Problem

The notation code guessed what a dash, a letter or a dot meant, from lists of blood groups, receptors, scales, labels and
persons. Each fix moved the edge of a guess, and some pairs needed opposite rules: F885 against F972, F890 against F980, F743 against F883.
Exactness and order were one grade, so every guess about the order also became a claim of exactness.

## Design

- `boundaries.rs` takes word boundaries from `unicode-segmentation`, and tailors them by classes of characters. `token.rs` attaches
  signs and units, and `notation.rs` is the closed list of normalisations.
- `exactness.rs` alone sets the flag, for the first hit. It knows no reading of anything.
- `matching.rs` and `designations.rs` order the approximate hits. One word list remains there: "positive", "negative", "pos" and "neg".
  Without it, `her2- cancer` ties between "HER2-positive" and "HER2-negative" in a table without synonyms, which is F48 again. It never
  makes a hit exact.
- The lists are still named by runs of letters and digits, the *index words*. Postings carry their titles, so the tokens that a reader compares
  need not name the lists. That is what lets both releases read both indexes.

| Library for boundaries | Verdict |
|---|---|
| `unicode-segmentation` | Chosen. It is the only one that was built. |
| ICU4X's segmenter | Not built. Its gain is dictionaries for Thai and Chinese, which every phone would download. |
| The browser's `Intl.Segmenter` | Not built. It costs no download, but its dictionaries differ between browsers and from the publisher's. |

The WebAssembly module grew from 248,234 to 251,076 bytes with gzip, and from 204,391 to 207,199 with Brotli. HTML is parsed only in the publisher.

The slowest search among eight adversarial tables took 11.3 ms, against 9.8 ms before, on a loaded host. A first version took 20 ms for Thai,
because it classified every character of the term again for each fetched title.

## The upgrade

| Option | Why not |
|---|---|
| Raise the format, so that old clients refuse | Safe, but every installed app loses search, and its pins, at a moment that the leader chooses. |
| Keep the old tokenizer in the publisher | About 800 lines of guesses that must never change. |
| Rebuild before the first edit | The rebuild must wait for the last publisher, since an old leader cannot maintain the new index. Edits would stop for the whole rolling upgrade. |
| Remove from a superset of lists, computed from index words | The lists of whole numbers and designations need the old notation code. |
| **Scan the old index once in each term** | Chosen. |

The scan maps each record to its lists (`writer/outdated_index.rs`). At 2M titles it took 31 CPU-seconds, 8 s on four cores of a loaded host,
during which edits wait. An old leader can return and removes postings by tokenising again, so the new leader adds only postings that every revision
has, and removes a record's text postings when its value changes. The cache belongs to the leader's session, because another leader adds postings.
The cost is that no relayout is possible until every publisher is upgraded.

`reproductions/checkers/search_index_upgrade.py` ran with the real 2dfb180: 823 searches by clients of both releases beside 198 edits, through two
changes of the leader's release and the rebuild. None was wrong or refused, nor were 746 in a second run. The reader of 2dfb180 scores the same on the new index as on its own
(development 76 and 59, tuning 150 and 107).

## Choice of lists

The test is 600 sentences: twelve model-written templates, such as "is there anything my husband should avoid eating because of his …", with random
subjects of the guides. It was also used for tuning. Scores are development / tuning / sentences.

| Variant | Guides | Among 2M generated records |
|---|---|---|
| 2dfb180, where the longer key wins a tie | 76 / 150 / 474 | 59 / 107 / 297 |
| No tie-break | 76 / 150 / 467 | 59 / 106 / 283 |
| From three words, 0.6 for a word that no title has | 76 / 148 / 558 | 59 / 105 / 283 |
| Also for unknown words and their distant corrections | 76 / 148 / 592 | 59 / 105 / 318 |
| Also 0.1 for each doubling of a word's share in titles | 76 / 148 / 592 | 60 / 106 / 392 |
| The same with 0.2, from four words | 76 / 148 / 592 | 58 / 105 / 375 |
| 0.1, from five words | 76 / 150 / 592 | 59 / 106 / 392 |
| **And ties go to the word in more titles** | 76 / 150 / 593 | 59 / 107 / 392 |

A wrong guess: the tie-break by length was the cause. On these sentences it even helped a little. The cause was that a rare word of the texts
("husband", "appointment") outranked the subject. A third of the sentences still miss among 2M records, where only two lookups are free.

F628 needed no lookup. A title of two words is now also in the title lists of its joined form and of its second word's first three letters,
which the search fetches anyway. The index did not grow measurably (156.6 and 156.5 MB), and development rose to 60. `kidney st`, with two letters, still misses.

The held-out set was run once, after all tuning: 206 of 220 on the guides and 173 among 2M, both as before. Recall for one to three title words is unchanged.
The evaluation of the guides takes about 10% more CPU time.

## What the rule costs

These searches listed the first title first by a guess. The second title now has every typed token, so it is exact and comes first.

| Bug | Term | Titles |
|---|---|---|
| F702 | `白介素6检测`, `布洛芬 6个月~2岁` | `白介素-6检测`, `白介素-2检测 6岁儿童` |
| F890 | `Ct值35` | `核酸Ct值-35的意义`, `核酸Ct值30 隔离35天` |
| F741 | `布洛芬-200mg` | `布洛芬200mg`, `布洛芬伪麻黄碱-200mg` |

Preferring the number beside the same word would restore them, but would also list `保存70度` before an exact `保存温度-70度`. For F743,
`I am a rhesus negative mother` lists the guide for group A first, as approximate. F978's term stays approximate, because it has a detached sign.

## What an independent test found

"Has every typed token" was too weak a rule. `type 2 diabetes` listed "Type 1 diabetes in children under 2" before "Type-2 diabetes guide", and
`er positive her2 negative` listed the opposite subtype, both as exact. Release 0.3.1 had the right order. The wrong guess was that the cost in
the table above was confined to Chinese.

`labels.rs` now gives each number, "positive" and "negative" the word that it qualifies. A title that gives the typed word another qualifier
is not exact, and follows those that have the typed one. That restores F702's name and F890 without listing `保存70度` early, because it
compares only titles that have a rival number.

| Tried | Result |
|---|---|
| Require the typed word before the number | Not built: `paracetamol 500` would be approximate for "Paracetamol tablets 500 mg". |
| Grade such a title as lacking the number | `omega 500` listed "Omega-3 1 500 mg" before "Omega-3 500 mg". It needed a grade of its own. |
| One character as the qualified word in Chinese | The `分` of `20分` passed for that of `评分`. It is now two. |
| A joined dash and a spaced one as different signs, for F708 | `Freezer-70 C` listed "Freezer 70 C" first. The difference now only orders equal matches. |

"Omega-3 500 mg" and "U-100 500 units" have the same shape, so `omega 500` is now flagged approximate, and its test expects that. Symbols,
every script's digits, mixed fractions and more negations were added to the closed lists. The development and tuning scores stayed at 76 and 150.
F741 and F743 are open again.

## Connectors (F741)

The cause was that a dash between a word and a number belonged to the number alone. `-200` after one drug equalled `-200` after any other, and
differed from `200` after the same drug. A range mark belonged to nothing, so `6个月~2岁` was exact for "2岁6个月". `connectors.rs` ties both to the word before them.

- **The flag:** a typed connector is exact only after the same word. This needs no reading of the dash.
- **The order:** `布洛芬-200mg` with "布洛芬伪麻黄碱-200mg" and `保存-70度` with "保存温度-70度" have the same shape and need opposite orders. Only the unit
  differs, so the closed list of units now says which are doses. A dose's hyphen only breaks ties, on either side. A test tries all eight placements.
- In a script with spaces, the joined dash of a title ends a name, so "Paracetamol-500" no longer follows "Paracetamol and codeine 500".

| Option | Why not |
|---|---|
| Drop the dash before a dose, as 2dfb180 did | `华法林-1mg` would be exact for "华法林1mg". |
| Ignore every dash after another word, without units | `保存-70度` would list "保存70度" before "保存温度-70度". |
| Let a dose with the typed hyphen after the same word always lead | `布洛芬-200mg` would list "复方布洛芬-200mg" first, as exact. |
| List the temperatures and scores, as 2dfb180 did | That list has no end, and a missing entry erases a minus. A missing dose unit only keeps one. |

None of these was built; each fails on the case beside it. Two costs remain. `华法林-1mg`, meant as a decrease, can list a shorter "华法林1mg" first, as approximate.
In a script without spaces, a title's dash before a number that is no dose is still a minus, so `布洛芬6岁` lists "布洛芬伪麻黄碱6岁", which has
every token, before "布洛芬-6岁".

No token's text changed, so no list changed, and the index revision stays. A keyword's stored piece now keeps the word before its connector.
Development, tuning and held-out scores are equal before and after: 76, 150 and 206 on the guides, and 60, 107 and 173 among 2M records.

## Old test → new test

Paths are in `crates/core/search/tests`. A test that is not listed is unchanged. "Flag" means that the term and the expected first hit are
unchanged, and that the test now requires `is_approximate`.

| Old | New |
|---|---|
| notation: `signs_match_in_every_notation` | `sign_is_exact_only_if_attached_and_first_in_every_notation`: flag for named and detached signs |
| `numbers_match_in_every_notation` | `other_numeral_is_first_and_approximate`: flag |
| `whole_title_with_a_respelled_number_…`, `words_inside_words_match` (codes), `minus_sign_after_a_script_…`, `only_a_spaced_dash_…`, `spaced_plus_…`, `positive_word_of_another_…`, `spaced_dash_does_not_…` (both), `blood_group_with_a_numeral_…`, `minus_sign_of_a_score_…`, `numeral_without_a_label_…` | Same names: flag |
| `dash_before_a_number_selects_…` | Same name: flag for spaced dashes, and all six dashes in every script |
| `possible_article_before_rh_…`, `blood_group_has_the_sign_…` | Same names: flag, and one more case each |
| `number_list_does_not_prefer_a_longer_schedule` | Same name: flag for `0,3,7` |
| `number_after_zero_in_a_list_is_no_decimal` | Same name: exact only with the same separator. `day 3` no longer competes with "3 doses" for `0,3,7` without spaces |
| `hyphen_after_a_name_that_ends_like_a_score_is_no_minus` | `dash_between_a_name_and_a_number_is_a_sign_that_must_be_typed`: **the order changed**, as above |
| `hyphen_of_a_name_or_a_range_is_no_sign` | That test for `白介素` and `6个月`, and `range_or_list_in_another_notation_is_first_and_approximate`. The Hebrew rival lost its dash, with which both titles are exact |
| `typed_dash_does_not_prefer_a_title_with_other_words` | Same name: flag |
| `article_or_conjunction_before_rh_is_no_blood_group` | Same name: flag. **"a rhesus negative mother" requires both titles and the flag, not an order** |
| literal_matches: `DIFFERENT_TITLES` | Split into it and `RESPELLED_TITLES`: flag. The rival of `heparin 5500` is `5.50`, since `5,500` and `5.500` now tie, and the title of one `b6 100` case is `B 6, 100`, since `6 100` is one token |
| `other_notation_is_an_exact_match` | `other_notation_is_exact_only_after_a_listed_normalisation`: flag for codes |
| `another_roman_numeral_…`, `word_in_the_text_precedes_…`, `keywords_keep_their_signs_…`, `stop_word_with_a_meaning_is_found` | Same names: flag. rules: `synonym_makes_a_named_sign_exact` has the exact forms |
| phrases: `number_matches_its_separate_words_only_in_an_earlier_revision` | `number_of_a_phrase_keeps_its_separators_…`. A pin with `24/7` in an index of 0.3.0 now waits for the rebuild |
| pair_pages: `very_large_table_fetches_the_subject_…` | Same name: the subject has more titles in place of a longer word, and one subject is the shorter word |
| upgrade: `older_index_is_searched_without_a_false_claim` | Same name: also revision 5, and never exhaustive |
| `older_index_accepts_edits_and_asks_for_a_rebuild`, `inner_words_that_release_0_3_0_added_…` | `deletion_leaves_no_posting_in_an_older_index`, `deletion_leaves_no_entry_in_the_pair_pages_…` |
| `index_of_revision_3_is_built_and_edited_…`, `index_of_revision_0_gets_no_posting_…`, `signs_of_revision_5_are_written_…` | `older_index_gets_no_posting_that_its_release_cannot_remove`, `new_value_removes_only_…`, `new_index_has_each_record_in_the_lists_of_revision_5`. No code builds an old revision any more |
| `capital_ve_finds_its_title_and_pin_in_revision_4`, `pin_of_revision_3_with_a_negative_dose_…` | `signs_numbers_and_pins_of_revision_5_are_found`. Revision 4 was never released |
| publisher: `revision_stays_until_every_replica_reports_the_new_one` | Same name: the early relayout is refused, and searches are checked after edits and after a rebuild under edits |

## Rules and constants of release 0.4.0

### Search index

A relayout builds only the publisher's own revision, so the first one after an upgrade needs every publisher to report it. Until
then, the leader scans the index once in each term to learn which lists have each record, and removes postings from those. It adds
only postings that an earlier publisher can remove too, and marks the index as incomplete.

### Matching

Text is split into *tokens* at Unicode's word boundaries. A token keeps an attached sign (`O-`, `HIV+`, `-6`, `<12`, and the
`-19` of `COVID-19`) and the separators between its digits (`2.5`, `4/6/8`, `2 500`). A token with a digit or a sign equals only
the same token, after these normalisations:

- Each script's digits, and each kind of dash, comparison, slash and colon, are the same. `O-ve` and `O(-)` are `O-`. A long dash
  is a sign only between a space and a digit.
- `2,5` and `2.50` are `2.5`. Three decimals are left alone, because `2,500` and `2.500` have two readings.
- A common unit belongs to its number with or without a space, and `µg` is `mcg`. `5` matches `5 mg`, but `5 ml` does not.

A hit is *exact* if its title or keywords have every typed token, or for a plain word an English inflection of it, and negate
it only as the term does ("non-", "isn't", "sin"; the [list](../crates/core/search/src/token.rs) has the commonest negations of several languages). Numbers that were
typed in a row must be in that order, a number must have the same fraction (`1 ½`), and a typed arrow or other symbol must be beside
the same word. The title must not give a typed word another number or sign instead: "Type 1 diabetes under 2" is not exact for
`type 2 diabetes`, nor "ER negative HER2 positive" for `ER positive`. Every other hit is *approximate*: one with a correction, a longer word or a word of its text, and one for a term with a detached sign (`glasses - 6`).

A dash between a word and a number may be a hyphen or a minus sign, so a typed one is exact only after the same word. So is the
end of a range (`6个月~2岁`). Before a dose (`mg`, `ml`, `IU`, `毫克` and [similar units](../crates/core/search/src/notation.rs)), such a
dash only orders equal titles: `布洛芬-200mg` lists "布洛芬200mg" first, as approximate. Before another number it can be a minus sign, so
`保存-70度` prefers "保存温度-70度" to "保存70度".

After the pins, a record with the typed word, number and sign precedes those that have only something similar. Next come
the same digits with other separators, the other numeral (`II` for `2`), and "negative" or "positive" for a sign. They are approximate
unless a [synonym](../docs/client.md#synonyms-and-pins) makes them equal, as the starter rules do for `O negative` and `O-`.

### Synonyms and pins

A phrase matches in any case, inflection and punctuation, but not as the unit of a number ("10 kms"). In a term's first 48 tokens, a phrase with two content words
also matches in any order, and across [English fillers](../crates/core/search/src/reordering.rs): `racing heart` matches "my heart is racing". No number, sign or negated
word is moved or skipped. Such a match selects pins, but it replaces a synonym only in a term without another, and makes no hit exact. Pins are matched in the first
and the last 2 KiB of a term, and everything else in its first 1 KiB. A term of over four words, counting those of its synonyms,
may rank only the fetched titles that have most of them.
