# Clients

All runs were on a host with a load of 100 to 400 on 32 cores.

| Tests | Passed |
|---|---|
| `tpir-transport`: `connection` | 12 of 12 |
| `tpir-client`: `connections` and `fork` | 9 of 9, and 40 of 40 |
| The library's tests in `web/test` | 14 of 14 |
| `tpir-client`: `floor_sharing`, after the change below | 60 of 60 |

- `floor_sharing::lookups_do_not_wait_for_searches_while_another_process_overtakes_them` failed in one of three runs after the fix of
  K8. Its other process now read the reservations, so it no longer overtook anything, and the lookups waited for the searches as
  intended. The test now blocks the exchange, and keeps its limit.
- "refuses revoked servers, also on open connections" has a race that was found by reading and never seen. It expected heads within 40
  lookups. A client that has contacted all seven operators sends them only after 2 s, which is also the documented bound. The test now
  lets that time pass first.
- Tests with the default deadline on real time can meet K26. None did in these runs.
