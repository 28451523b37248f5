# F1083: SIGTERM abandoned a relay's open queries

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Lookups that were open at the end of the drain took 2.7 s, against 0.14 s after SIGKILL.
- **Cause:** The shutdown token ended the links at the moment when open requests got their 3 s to complete.
- **Fix:** The links, the view and the backlog monitor run until the process exits.
- **Cost:** None.
- **Test:** `a_relay_that_shuts_down_still_replies_to_its_open_queries` in `relay_links.rs`.
