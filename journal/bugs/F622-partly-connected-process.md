# F622: F573 remained for a process that reached four operators

- **Found by:** An independent model tester.
- **Symptom:** A healthy process with the same floor had a median latency of 24 s, and timeouts.
- **Cause:** Any one reply kept the other process exporting the reservations of operations that could not end.
- **Fix:** A client exports only while five operators have replied within 5 s.
- **Cost:** As for [F573](F573-disconnected-process-holds-results.md).
- **Test:** `floor::tests::client_without_five_replies_exports_no_reservation`.
