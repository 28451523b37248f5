# Uploads of over 6 s were repeated, and then went direct

- **Found by:** The fixer of [F1195](F1195-concurrent-uploads-go-direct.md), as what that fix left.
- **Symptom:** In the simulation, 100 lookups whose uploads take 8 s sent 300 relayed queries and 1,008 direct requests.
- **Cause:** Nothing bounded the bytes in the uplink, but their allowance had to be bounded, or a paused relay would hold a busy client for ever. Its rate was also a guess, 8 KB in
  each round trip, which is four times too high for 750 kbit/s at 20 ms.
- **Fix:** The session keeps an upper estimate of its uplink's queue. That drains at 100 kbit/s, or at the highest rate that the link has proved within 10 s. Proof is the size of the queries that were
  sent and answered in an interval, or that a promptly answered probe has followed. Once the queue exceeds 3 s, further queries wait in the client until it is empty, and no timer of a relay runs
  meanwhile. The allowance thus needs no cap. Lookups that the link cannot carry within their timeout time out, without showing the address.
- **Result:** No repeated query and no direct request in 60 combinations of round trips from 20 to 600 ms and uploads of 2 to 20 s, and no direct request in 12 with 45 s. At 150 lookups a second with answers after 0.3 to 1 s and a timeout of 5 s, one
  paused relay of two cost 2.4 s instead of 3.5 s, and no direct request instead of 488. No real shaped link was measured.
- **Cost:** A new client's first burst starts like TCP's: in that run its first lookups took up to 1.24 s instead of 1.0 s. A client whose queries seem queued asks for up to seven views a second.
- **Limit:** A burst within 10 s after the link has become several times slower is still underestimated. So is a link that is slower than 1 KB in each round trip although that is at most 5 ms.
- **Tests:** `concurrent_uploads_on_a_slow_link_cause_no_second_query` now has an uplink that interleaves. Its former mock answered at a fixed time whatever was sent. The four tests after it cover the rate's expiry and the costs.

## Rejected

| Design | Why |
|---|---|
| Only removing the cap | The drivers fail a request after 10 s, and the relays' share of the timeout ends after 15 s |
| Counting outstanding bytes, as before | Queries that are lost behind a balancer stay outstanding |
| TCP's acknowledged bytes | A browser cannot read them |
| An allowance that is fixed 500 ms after the request | The burst that the first answers release delays the requests that are still uploading: 19 of 100 were repeated |
| Answers as the only proof | Slow operators look like a slow uplink. With answers after 0.3 to 1 s and a timeout of 5 s, 691 of a new client's 900 lookups timed out. Every test had passed |
| Sending again as soon as the queue is below its limit | Each later query lengthens the earlier ones, which then outlast their allowance |
| 1 KB in each round trip on any link | At 20 ms and under 400 kbit/s, lookups still went direct |
