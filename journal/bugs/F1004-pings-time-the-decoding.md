# Pings timed a Node.js client's decoding

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With one core, the delays of HTTP/2 pings told a record of 1 MB from a small one (p = 1e-21 in 600 lookups).
- **Cause:** The network thread acknowledged pings while it competed with the decoder for the core.
- **Fix:** In a process with one core, the network thread is blocked from the start of the work on a key until its deadline. Every acknowledgment, alert and close of that
  interval then leaves at the deadline. The same script gives p = 0.3, and names the record in 52% of 600 lookups.
- **Limits:** Work that outlasts its deadline still competes with the network thread, as does any work in a process whose other cores are all busy.
- **Cost:** Only with one core. Lookups in sequence ran at 27 to 28 a second, against 27 to 29. With 32 at once, 118 to 134 against 140 to 182, in three alternating runs on a busy host.
  Without a pause of 50 ms between the batches of concurrent operations, that figure was 54 to 57.
- **Not tried:** A lower priority for the decoder. Node.js can set only a nice value, which shortens the competition and does not end it, and on a busy host it would make
  results late. Holding back only pings would leave settings, resets and TLS alerts as probes.
- **Test:** "or a timely one shows in no ping to a process with one core" in `web/test/late-results.test.ts`.
