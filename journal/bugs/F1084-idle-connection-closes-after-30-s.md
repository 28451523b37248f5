# F1084: idle HTTP/1.1 connections closed after 30 s

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A relay closed a proxy's idle connection after 30 s, whatever `idle_timeout_seconds` was.
- **Cause:** hyper's default `header_read_timeout` also runs between requests.
- **Fix:** That timeout is off. The idle timeout already closes an anonymous connection without an open request.
- **Cost:** A client with incomplete headers stays for one to two idle periods instead of 30 s, as over HTTP/2.
- **Test:** `the_http1_builder_leaves_an_idle_connection_open` in `client_policy.rs`.
