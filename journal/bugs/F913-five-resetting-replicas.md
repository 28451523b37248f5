# F913: F765 remains with five endpoints for each operator (open)

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-core.md).
- **Symptom:** With four of five endpoints resetting handshakes, 3 to 9 of 200 new readers were refused. Release 0.3.0 refused 34.
- **Cause:** A reader that is shed stops after four endpoints of an operator, which bounds the connections of an overload.
- **Fix:** Not tried.
- **Test:** `reproductions/faults/two_reset_rounds_refuse_new_readers.py --five-replicas`, as an expected failure.
