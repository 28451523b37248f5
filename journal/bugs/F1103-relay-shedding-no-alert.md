# F1103: relays shed most new readers without a critical alert

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Two thirds of the lookups were refused, and `TpirRelayOverloaded` was not pending.
- **Cause:** The rule counted refused queries, but a new reader is refused before its query.
- **Fix:** The rule also reads the relay's `tpir_admitted_ratio`. `tpir_connections_rejected_total` would also count one abusive client. CI tests the
  rule with `promtool`; an overload on a running cluster depends on the host's speed, so only the tester's script covers that.
- **Cost:** None.
- **Test:** `TpirRelayOverloaded` in `alerts_test.yml`.
