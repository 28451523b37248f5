# F390: two liars shed a lookup beside an operator that had returned

- **Found by:** The fault campaign, seed 101.
- **Symptom:** One search was refused as `overloaded` while two operators lied, 3 s after a third had stopped advertising false endpoints.
- **Cause:** An operator counted as down after one recent failure, although its other endpoints had failed long ago. A simulation shows
  this; that it caused the one refusal is an inference.
- **Fix:** Unless three operators are overloaded, a lookup first sends heads until it has tried each endpoint.
- **Cost:** Up to one round of heads for each endpoint before such a refusal.
- **Test:** `failover::operator_with_an_untried_endpoint_does_not_help_two_liars_to_shed`, which also compares the traffic of different keys.
