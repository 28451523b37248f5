# F991: a lookup inside the loop over a stream of lookups starves that stream (open)

- **Found by:** An independent model tester. See the [report](../finds/fifteenth-clients.md). Release 0.3.0 fails there too, as in F86.
- **Symptom:** While edits flow, the inner lookup takes up to 19 s, and the stream's lookups are refused. Spawned tasks take 0.3 s.
- **Cause:** The stream polls nothing meanwhile, and an overtaken lookup keeps its reservation of the floor for half of its age.
- **Fix:** Not tried. That growth lets a slow device finish decoding, so a cap needs its own simulations. By reading, a cap alone is not enough: a suspended result also
  keeps its entry in the queue of results for 1 to 3 s, and each lookup of the body that raises the floor makes the whole stream repeat within its original timeouts.
- **Rejected, by reading:** Running each lookup in a task of the client. A result may not return below the floor, so every result that waits for the suspended stream would
  repeat after each lookup of the body, 63 for each one that returns. The ordered return would also depend on the order in which the callers' tasks wake.
- **Test:** `reproductions/clients/rust_suspended_stream_starves_lookups.py`, as an expected failure.
