# F573: a disconnected process held another's results

- **Found by:** An independent model tester, after the fix of K8, which caused it.
- **Symptom:** While one process had no network, another with the same floor had a median of 29.7 s and timed out 4 of 330 operations.
- **Cause:** Operations that could not end kept exporting their reservations.
- **Fix:** A client exports nothing after 5 s without a successful reply.
- **Cost:** The other process still waits for those 5 s and then drains its queue: its searches had a median of 6.7 s in the script, on a
  busy host. Where a reply takes longer, a faster process can starve a search.
- **Test:** `floor::tests::client_without_five_replies_exports_no_reservation`.
