# A direct client waited 10 s if all of its queries reached silent replicas

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A client in use waited for the idle timeout, under every endpoint policy.
- **Cause:** A round without any reply had no estimate of its latency, and so resent nothing.
- **Fix:** The latency of the session's earlier queries stands in, and the queries go to other replicas after at least 0.84 s. A new reader has no such estimate, and still takes 1 to 3 s.
- **Cost:** If all scans suddenly take five times as long and no operator reports overload, each query is sent to a second replica.
- **Test:** `connected_reader_leaves_silent_replicas_within_a_second_if_all_of_its_queries_reach_them`.
- **Undone:** That cost broke a promise ([F1193](F1193-equal-delay-resends.md)), so the fix and its test are gone. [F1196](F1196-five-silent-replicas.md) has the later fix.
