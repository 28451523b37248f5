# Unequal operators, and liars, at the peak

Both problems appeared in the first run on separate hosts (`multi-host-run.md`), and neither in a rehearsal, where all operators share the same cores.

## Unequal operators

Readers drew five of the seven operators uniformly. A lookup waits for its slowest member, so the operator whose hosts had lost most CPU time
set the capacity while others idled. With two operators down at 12,000 lookups a second, 3% and 5% of the answers of two operators took over 150 ms, and 38% to 58% of the other three's.
An operator that came back with one of its three replicas also got its full share at once, and refusals rose from 400 to 3,300 a second.

| Option | Decision |
|---|---|
| Leave the two busiest operators out of `preferred_operators` | Not built. All readers of a view would move together, and a cache keeps a view for a second. |
| Draw a quorum for each reader at the relay | Not built. The view would no longer be the same for every reader. |
| Weights from the latency | Not built. It includes the distance, so an idle deployment would stop using its farthest operators. |
| **A penalty for each operator in the view, from its backlog** | Chosen. It costs seven bytes, and is zero without a queue. |

A lying relay gains nothing, since it could already name any quorum. Two liars that claim an empty queue get into more quorums until an audit finds them.

**The constants.** A queue integrates its excess: 10% too much load adds 25% of backlog a second. A penalty of 2.5 for each percent removes 1.4% of an operator's load, so
the loop's rate is 3.6 a second. Readers act 0.3 s late, and the product of the two must stay below 1.57. A second average over 3 s adds three times that gain
for lasting differences, at about 15 degrees of phase. These were calculated, checked in the unit test's model, and not tuned.

BALANCE_RESULTS

## Liars

Every relay found two operators that lied in every answer within 0.1 to 0.7 s. Readers nevertheless kept asking them for the whole event.

- A failed audit ranked equal with being avoided for a late answer. Under load some honest operator was always avoided, so the view offered the liars again, and their empty queues made them the favourites.
- A late honest operator, or one without credit, was reported as failed because "another quorum exists". That quorum had a liar.

Either led to a full query, which costs 2.8 times a quorum query and made more honest operators late.

| 8,000 lookups a second, lies for 15 s, one run each | Refused | Seconds with over 1.1 attempts for a lookup |
|---|---|---|
| Before | 13,431 | 15 |
| A failed audit ranks below avoidance, and a late member gets a second | 1,330 | 4 |
LIAR_RESULTS

The second's wait is bounded because a suspect may have recovered while two other operators stall. The remaining wave is of readers whose view preceded the audit: a
wrong answer leads straight to a full query. Attaching the new view to their replies and trying one more quorum would save about half of it, and was not built.
