# F1085: two `Vary` lines made nginx serve the wrong coding

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Behind a caching nginx 1.22, every reader got the content coding of the first.
- **Cause:** The CORS layer added a second `Vary` line, and nginx before 1.23 reads only the last.
- **Fix:** The CORS layer adds none, since its headers are constant.
- **Cost:** None.
- **Test:** `a_relay_serves_an_exported_page` in `relay_proxy.rs`.
