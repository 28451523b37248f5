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

**At saturation they show no gain.** Relays with and without the penalties alternated four times at 15,000 lookups a second, for 35 or 40 s each. Those without were of commit dbe56016, with
every penalty forced to zero.

| | p50 ms | p99 ms | Refused |
|---|---|---|---|
| With | 310; 235; 305; 270 | 1,800; 1,600; 2,250; 2,750 | 1,297; 5; 1,691; 70, and 367 timeouts |
| Without | 235; 365; 270; 305 | 1,400; refusals; 1,350; 1,300 | 5; 6,886; 5; 227 |

Both follow the time stolen from the hosts in each run. The penalties do equalise the queues: in the first run with them, 27% to 35% of each operator's answers took over 150 ms, although two hosts
had lost over half of their vCPUs. But avoidance after late answers already moves load, at the price of second attempts, and at this rate every operator is nearly full. p99 was higher with the penalties in
three pairs of four.

**Below saturation they help, so they stay.** On new hosts, three alternated pairs ran at 12,000 a second for 25 s, at commit 7faba1b9. The rule for keeping them was written first (`multi-host-run.md`).

| | p50 ms | p99 ms | Refused or timed out |
|---|---|---|---|
| With | 210; 215; 175 | 2,250; 1,450; 1,450 | 140; 0; 81 |
| Without | 270; 245; 220 | 3,250; 1,100; 1,650 | 1,343; 0; 216 |

The typical query took 117, 148 and 113 ms with them, and 164, 172 and 134 without. The tails are those of slow generators and relays, and say little about the penalties.

## Liars

Every relay found two operators that lied in every answer within 0.1 to 0.7 s. Readers nevertheless kept asking them for the whole event.

- A failed audit ranked equal with being avoided for a late answer. Under load some honest operator was always avoided, so the view offered the liars again, and their empty queues made them the favourites.
- A late honest operator, or one without credit, was reported as failed because "another quorum exists". That quorum had a liar.

Either led to a full query, which costs 2.8 times a quorum query and made more honest operators late.

| 8,000 lookups a second, lies for 15 s, one run each | Refused | Seconds with over 1.1 attempts for a lookup |
|---|---|---|
| Before | 13,431 | 15 |
| A failed audit ranks below avoidance, and a late member gets a second | 1,330 | 4 |
| A query also waits for credit when the other quorum has a suspect, and retries no longer count as a surge | 0 | 1 |

The second's wait is bounded because a suspect may have recovered while two other operators stall. The remaining wave is of readers whose view preceded the audit: a
wrong answer leads straight to a full query. Attaching the new view to their replies and trying one more quorum would save about half of it, and was not built.
