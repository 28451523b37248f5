# F913: F765 remains with five endpoints for each operator (open)

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-core.md).
- **Symptom:** With four of five endpoints resetting handshakes, 3 to 9 of 200 new readers were refused. Release 0.3.0 refused 34.
- **Cause:** A reader that is shed stops after four endpoints of an operator, which bounds the connections of an overload.
- **Fix:** None, by counting. To be sure of a live endpoint, a reader must try all five of three operators, which takes 17 connections after its first five. A shed reader
  sees the same resets and may open 14. A fix needs a server to say that it sheds, for example with a TLS alert. Readers of release 0.3.1 would take that alert for a dead endpoint and try all others.
- **Test:** `reproductions/faults/two_reset_rounds_refuse_new_readers.py --five-replicas`, as an expected failure.
