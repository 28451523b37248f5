# A new reader on a slow link went direct beside a working third relay

- **Found by:** A model tester of the fixes for release 0.4.0.
- **Symptom:** With the first two relays paused, the reader went direct from a round trip of about 0.5 s in a browser or Node.js, and 0.7 s in a native client.
- **Cause:** A round trip that nothing had measured counted as zero. The reader therefore applied the 3 s of a fast link, of which the third relay got 1.5 s.
- **Fix:** The short timeout needs evidence of a fast link. The native and Node.js drivers report the duration of the TCP handshake, which a paused relay's kernel completes.
  Without a reply or a handshake, the reader waits 4.5 s, and a browser 8 s. The probes keep their times.
- **Rejected:** Probing all relays earlier, which opens 24 connections on every slow link and still fails a single relay whose first reply takes 3 s. One timeout of 8 s for
  every driver: the native transport abandons a connection after 5 s, and each further relay would then start a new wait.
- **Cost:** A new browser whose relays are all silent goes direct after 8 s instead of 3 s, and another new reader after 4.5 s if their hosts drop its packets (F1350).
- **Limit:** In the simulation the reader now waits for the third relay up to a round trip of 0.95 s, the highest that the test has. The client assumes no round trip above 1 s.
  A proxy that completes TCP handshakes on the reader's side of a slow link gives false evidence, against which only a native client has the bytes of the TLS handshake.
- **Tests:** `a_new_reader_on_a_slow_link_waits_for_the_third_relay`. The simulation's driver now reports a handshake of 1 ms unless it is a browser, so the test of the 3.5 s keeps its limit.
