# The audit of release 0.4.0's records

A model read the journal, the history and the tests of ea055b1e, and listed what was known but understated (U1 to U20), and which tests had been loosened (T1 to T19). This is what became of each.

| Item | Outcome |
|---|---|
| U1, the missed peak | K152 |
| U2, schedules that stolen time does not explain | K151. Each of those seeds passed with its fix; see [the campaign](fault-campaign.md) |
| U3, schedules that never ran | The campaign |
| U4, refusals that depend on the term | K12 |
| U5 and T7, a relay that refuses beside healthy operators | F1066, and F1191 for what remains |
| U6, scan times that depend on a share | A model tester saw no dependence in single queries. It stays an assumption of the threat model |
| U7, the powers of a relay | K153 and K154. Linking visits through the browser's cache is in the threat model, and has not been examined |
| U8 | F1047 |
| U9 | F1030 |
| U10 and T4, misleading search results | F743 and K116, both as wrong answers. The lay phrases' first, harder set is not examined |
| U11, pauses of edits | K68 |
| U12, the edit model's seeds | No bug: seeds 0 to 100 pass, and the document was outdated |
| U15 | F1050 to F1055 |
| U17 | K120 |
| U13, U14, U16, U18, U19, U20 | Not yet examined |
| T1, T2, T3, T5, T8, T11 | Not yet made strict again |
| T9, the bundle's size limit | Raised again, from 350 to 360 KB, for the client's new rules |

Testers of the fixes found these tests weaker than their changes require, and they are not yet restored: `an_import_repeats_a_relayout_that_another_import_fails` can pass without a failed relayout, the
generators' race test passes if it misses the race, `relayed/overload.rs` no longer bounds the direct load beside one overloaded and one dead relay, and `cms_export.html` has lost its hidden icon.
