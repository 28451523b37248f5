# Intermittent tests of the servers

CI failed once in `tpir-server-runtime --test server`, and the log omitted the test's name. The binary was run in loops with 11
threads on an overloaded host, on two cores, and with pauses of the process of up to 0.7 s. Every cause was in a test.

| Test | Seen | Cause | Change |
|---|---|---|---|
| `other_traffic_does_not_keep_an_unread_reply_…` | Most often, also without pauses. Probably the failure in CI | The write timeout and the eviction of slow clients were both due after 2 s. If eviction won, no write timeout was counted | With 128 MiB, one reply is no shortage. Two further downloads show that its buffer was released |
| `stalled_uploads_that_fill_the_buffers_…` | Without pauses | The full server refused a request before the test had queued its body, and the test unwrapped that error | The refusal is permitted. The test also waits until the server has the uploads, and until the phone's request has evicted some |
| Any test with many handshakes | With pauses | The load controller sheds a handshake that has waited for 400 ms, as intended | The fixture's controller has a `max_delay` of 120 s. No test in this binary is about shedding |
| `unread_replies_are_bounded_…`, `another_operator_exhausts_…` | The second once | If the downloads take 2 s to start, the server evicts one and admits another | Only a counted eviction permits a further download |
| Tests with a small `max_connections` | By reading | The fixture's probe connection could still hold a slot | The fixture waits until it has closed |
