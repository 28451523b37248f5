# F47: 2.5 mg matched 25 mg

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "methotrexate 2.5 mg" listed 25 mg first, as an exact match.
- **Cause:** `2.5` was two words, and adjacent words were joined as a literal match.
- **Fix:** A decimal, fraction, ratio or power is one token (`number.rs`), with a list of its own in index revision 4.
  Two numbers are never joined. A number that only starts like the typed one, or has another unit, is no match.
- **Failed attempts:** At first a part of a ratio scored like any other number, so "co-codamol 30" listed 8/500 before
  30/500.
- **Cost:** A part of a ratio ("30" for `30/500`) and one of a list without spaces (`13,18`) are approximate. The index
  grows by 0.2% at 2M titles.
- **Test:** `another_drug_number_or_sign_is_never_an_exact_match` in `crates/core/search/tests/literal_matches.rs`.
