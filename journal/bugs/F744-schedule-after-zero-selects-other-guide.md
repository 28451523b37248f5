# F744: a schedule that starts with zero lost to another

- **Found by:** An independent model tester.
- **Symptom:** `rabies vaccine day 3` did not match `days 0, 3, 7, 14`.
- **Cause:** Since F626, every number after `0, ` counted as possible decimals.
- **Fix:** It does so only before the unit of a dose. A comparison with 0.3.0 showed the same loss for `0,3,7` and `2/4/6`,
  which were one number. The reader now splits three or more ascending integers below 100.
- **Cost:** The section number `1.2.3` is three numbers too, as in 0.3.0. The title `0, 5 tablets` is exact for `5 tablets`.
- **Test:** `crates/core/search/tests/notation.rs`.
