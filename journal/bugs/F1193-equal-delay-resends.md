# A delay of all operators made direct clients resend every query

- **Found by:** A model tester of the fixes. Commit 7461ed31, a fix for [K44](K44-all-queries-silent.md), caused it.
- **Symptom:** With all scan servers paused for 2 s in 3, they received 6.8 to 7.1 queries for each lookup. 0.4.0 sent 5.0.
- **Cause:** A round without any reply assumed a latency from earlier queries, and so became late.
- **Fix:** That rule is undone. Such a round cannot tell silent replicas from load, and doubling the load in an overload is worse than a rare wait.
- **Rejected:** Resending to one member first. It still breaks the promise that such load causes no further request.
- **Cost:** A lookup whose five queries all reach silent replicas takes 10 s again, as in 0.4.0 (F1196).
- **Test:** `equal_delay_of_all_operators_causes_no_resend`. The tester's script was not rerun.
