# F1081: relays refuse lookups beside idle cores

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** At 2M x 4 KB on one host, 4% of 2,500 lookups a second were refused with 23% of the CPU idle.
- **Probable causes:** The relay shed on the delay of a long pass, and scan threads of a low priority made passes long beside idle cores. [Both](../one-host-peak.md) are changed.
- **State:** Open, since no idle host with GFNI has repeated the case. On a slower, shared one, 0.4.0 refused lookups with 12 to 15% idle, and the new build only with 8% or less.
- **Test:** `reproductions/scale/relays_refuse_below_capacity.py`.
