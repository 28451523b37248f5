# F893: an index of an unreleased commit keeps a deleted record

- **Found by:** An independent model tester.
- **Symptom:** After an upgrade from afa598e, `A+` listed the deleted title `A Rh型+2度`, and the pin `2/4/6 months`
  missed its phrase.
- **Cause:** The fixes of F744 and F752 changed tokens within index revision 5. Those of F889 to F891 do too.
- **Fix:** None. No release has revision 5, and an upgrade from 0.3.0 has neither fault. A higher revision would need
  its own upgrade tests. On a table that such a commit built, run a relayout and set the search rules again.
- **Test:** None.
