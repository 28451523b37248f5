# F1275: a few direct lookups took over 5 s on a starved host

Found by the fault campaign with K151's fix. It is open.

| Direct seed | Stolen CPU time | Answers over 5 s | When |
|---|---|---|---|
| 2 | 32% | 8 of 99,739, up to 6.1 s | As the scan servers of two operators restarted. The median had been over 0.7 s for 12 s, against 30 ms before |
| 9 | 56% | 6 of 96,871, up to 5.3 s | In the last episode, with two liars. The median was over 0.3 s from the first second |

Nothing was refused while five operators served. Both seeds later passed at a8604e37, with 13% and 9% stolen.

## Do the client's timers use up the 5 s?

No fixed one does, in the simulation of seed 2's episode. Each request there takes a delay plus or minus half of it, and two operators refuse connections for 3 s. Cells are the longest of about 900 lookups, in ms.

| Delay | New readers, without and with the restart | One connected client |
|---|---|---|
| 30 ms | 88, 218 | 44, 162 |
| 300 ms | 1,111, 2,410 | 990, 1,122 |
| 700 ms | 2,975, 7,128 | 2,267, 6,663 |

A new reader's worst latency is seven to ten delays at every scale. The slowest sent seven consecutive rounds, each within 1.05 s of the one before: heads, a query, its resend, a second quorum that
included the other restarting operator, its resend, heads with the metadata of a newer version, and a third quorum. Only fewer rounds would help, such as no resend after a refused connection. That resend is what saves four
scans when a server merely closes a connection, so it stays. The episode with liars was not simulated, and no cluster ran under a CPU quota.

- **Test:** `a_restart_of_two_operators_still_takes_over_five_seconds_if_every_request_takes_most_of_one`, as an expected failure.
