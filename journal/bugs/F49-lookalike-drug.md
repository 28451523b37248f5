# F49: a similar drug came first

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "quinine" listed Quinidine first, unflagged.
- **Cause:** A guessed stem was only a factor of the score, which a shorter title or a rank outweighed.
- **Fix:** Each match has a grade. `Coverage::precedes` is a partial order on the sets of words that records have at
  each grade, and scores decide only within it.
- **Failed attempts:** Counting only true inflections as literal, and no other word of the stem, gave 167: "obese" lost
  Obesity. Exempting records that have under half of the words from the order changed no count.
- **Cost:** Held-out, model-labelled searches with a fitting guide in the top five stay at 206 of 220. Among 2M
  generated records they fall from 173 to 171, together with F50: generated titles such as "Holes in the Heart: feeding
  breast" now precede "Breastfeeding" for "breast feeding". The slowest labelled search takes 3.1 ms, from 2.2 ms.
  Putting every literal record before longer words and words of the text too gave 169; now only the best one precedes
  those. The same for joined words gave 172, but breaks the rule. The searches of the tuning set that are still lost
  are two joined words and one long term that pays for F50.
- **Test:** `literal_match_is_first_however_long_its_title_is` in `crates/core/search/tests/literal_matches.rs`.
