# Uploads of over 6 s were repeated, and then went direct

- **Found by:** The fixer of [F1195](F1195-concurrent-uploads-go-direct.md), as what that fix left.
- **Symptom:** Concurrent lookups whose uploads kept a relay from replying were sent again at other relays, and then directly.
- **Cause:** Nothing bounded the bytes in the uplink, but their allowance had to be bounded, or a paused relay would hold a busy client for ever. Its rate was also a guess, 8 KB in
  each round trip, which is four times too high for 750 kbit/s at 20 ms.
- **Fix:** The session keeps an upper estimate of its uplink's queue. It drains at the highest rate that the link has recently proved: the bytes of queries that were both sent and answered in an
  interval, one segment in each round trip, or 100 kbit/s. A query waits in the client while that queue exceeds 3 s, and no timer of a relay runs meanwhile. The allowance
  thus needs no cap. Lookups that the link cannot carry within their timeout time out there, without showing the address.
- **Rejected:** Removing the cap alone. The drivers fail a request after 10 s, and the relays' share of the timeout ends after 15 s. Counting outstanding bytes, as before: queries that are lost
  behind a balancer stay outstanding. Reading TCP's acknowledged bytes, which a browser cannot do.
- **Failed attempts:** Fixing a request's allowance 500 ms after it was sent. The next burst, which the first answers release, delays the requests that are still uploading, and 19 of 100 were
  repeated. A queue of 4 s: an interleaved upload takes twice the queue's time, which came too near the drivers' 10 s.
- **Cost:** A new client's first burst starts like TCP's. In the simulation, 200 lookups at once on a round trip of 100 ms take under four round trips instead of one.
- **Limit:** A rate holds for 10 s, so a burst just after the link has become several times slower is still underestimated.
- **Tests:** `concurrent_uploads_on_a_slow_link_cause_no_second_query` now has an uplink that interleaves, with uploads of 2 to 45 s. Its former mock answered at a fixed time whatever was
  sent. `a_burst_on_a_fast_distant_link_needs_few_round_trips` and `lookups_that_wait_for_the_uplink_leave_paused_relays_with_the_others` bound the costs.
