# F765: two rounds of resets refused new readers

- **Found by:** An independent model tester ([report](../finds/eleventh-core.md)). The fix of F83 caused it; release 0.3.0 refused none.
- **Symptom:** If many endpoints reset their handshakes, up to 22% of new readers were refused as `overloaded` although idle replicas remained.
- **Cause:** A reset at one endpoint counted as overload of its whole operator, and ended the failover. A proxy without a backend resets too.
- **Fix:** Unless three operators advise overload, a lookup tries further endpoints in three rounds, and in three more for each operator that replies and is
  not overloaded. Until one does, a round asks only three of the failed operators. Every quorum includes one of them, so that loses nothing.
- **Cost:** Connections of one `tpir get` that every endpoint resets, in ten runs each:

  | Endpoints of an operator | 1 | 2 | 3 | 4 or 6 |
  |---|---|---|---|---|
  | Before | 5 | 12 | 12 | 12 |
  | Now | 5 | 8 | 11 | 14 |

  The test of that count now requires these figures. Two operators that report no overload while five reset can raise it to about 60, given as many endpoints.
- **Limit:** A reader that three operators reset at four endpoints each, and that no operator answers, is still refused. It has seen what a shed reader sees, and the
  connections of that one must stay bounded.
- **Test:** `faults/two_reset_rounds_refuse_new_readers.py`, and `failover::new_reader_finds_the_only_replicas_that_do_not_reset_handshakes`, which also compares
  the traffic of different keys.
