# The typed tokens come first, and only they are exact

## Problem

Seven bugs of release 0.4.0 (F1031 to F1036, F1038) put another drug, dose or disease first, or called it exact. "Exact" meant every token in any order, up to a Snowball stem, an inner word or an owner's
synonym, and the order of hits followed a score in which a short title outweighs word order.

## Options

| Option | Result |
|---|---|
| Another exception for each stem, letter and script | Not built. Two rounds of that produced these bugs |
| A title with the tokens *in a row* precedes all others | Built first. `paracetamol 500 mg` then listed "Codeine and paracetamol 500 mg" before "Paracetamol-500 mg", and `布洛芬 200mg` the compound drug. The existing tests caught it |
| Ignore typed stop words in the order | Rejected on paper: `hepatitis a vaccine` would list "Hepatitis B vaccine" first |
| Three classes by the order of the tokens, with any gaps allowed | Built second, and merged. A tester broke it within fifteen minutes: "High blood sugar and eye pressure medicines" has `high blood pressure medicines` in order (F1270 to F1272) |
| **Tokens in a row, where a dose's hyphen is no difference; then the right word for each number; and a separate, stricter flag** | Chosen |

The classes are: in a row apart from stop words, apart but with each number and sign on the typed word, apart otherwise, and the rest. The score decides within a class. A combination product that has the
term in a row, such as "Codeine and paracetamol 500 mg", thus precedes "Paracetamol tablets 500 mg". The flag needs the tokens in a row once a number, sign, letter or negation is involved. Exactness no longer uses the stemmer, inner words, synonyms or the
connector rules. The index is unchanged, except that a keyword's piece keeps a unit's name with its number.

An exact hit can still follow an approximate one of a higher class. `is_exhaustive` is then false, so that the two flags never say that no exact title exists.

## Result

A fitting MedQuAD guide among the first five hits, for model-labelled searches without rules:

| Set | Before | After |
|---|---|---|
| Held out, of 220 | 206 | 206 |
| Development, of 80 | 76 | 76 |
| Tuning, of 169 | 150 | 150 |
| Everyday, of 504 | 195 | 195 |

With the starter rules and lay phrases, the held-out set scores 217 before and after. **With the rules alone it falls from 216 to 211,** the development set from 79 to 76 and the tuning set from 168 to 164. In the first two, the whole
loss is in drugs' names: their labels count the guide on the drug's class as fitting, and the rules no longer lead there. The lay phrases still do, for that one guide and not for every title with the class.

## Cost

More right hits carry the warning: "Paracetamol tablets 500 mg" for `paracetamol 500`, a term inside a longer Chinese or Thai run, and every hit through a synonym. About fifty expectations of the
existing tests changed from exact to approximate for that reason. One changed its order: `hypertension` lists "Pulmonary Hypertension" before its synonym "High Blood Pressure". A pin puts that guide first.
