# F1074 to F1078 and F1081: relays refuse beside idle servers

Found by model testers of release 0.4.0. All are open, and no fix has been tried. They concern credit, admission and the detection of silence, which need one redesign. Each script's docstring has its cause.

| Id | Symptom | Script in `reproductions/` |
|---|---|---|
| F1074 | Relays without readers hold the credit of busy ones. With 24 relays and readers on two, half of all lookups are refused at 58% of the peak. | `relays/idle_relays_cause_refusals.py` |
| F1075 | A relay takes a scan server for silent while one answer takes over 100 ms to arrive. With one 1 MiB record and links of 300 Mbit/s, relayed lookups fail and readers go direct. | `relays/long_answer_counts_as_silence.py` |
| F1076 | After the round trip to the operators rises by 300 ms, a lightly loaded relay refuses a fifth of the lookups until it restarts. | `relays/longer_round_trip_sheds_lookups.py` |
| F1077 | Two slow operators make relays refuse lookups in recurring bursts at 38% of the peak, where two dead ones cause no refusal. | `relays/slow_operators_cause_refusals.py` |
| F1078 | One relay with a slow link to the operators makes the other relays refuse about 3% of their lookups, at 42% of the peak. | `relays/slow_relay_makes_others_shed.py` |
| F1081 | At 2M x 4 KB on one host, relays refused 4% of 2,500 lookups a second with 23% of the CPU idle, and none of 3,000, in one run each. The cause is unknown. | `scale/relays_refuse_below_capacity.py` |

Since their move into the project, only the scripts of F1075 and F1076 have run to a verdict. The others need ten or more idle cores and a release build.
