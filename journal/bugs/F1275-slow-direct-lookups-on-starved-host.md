# F1275: a few direct lookups took over 5 s on a starved host

Found by the fault campaign with K151's fix. It is open.

| Direct seed | Stolen CPU time | Answers over 5 s | When |
|---|---|---|---|
| 2 | 32% | 8 of 99,739, up to 6.1 s | As the scan servers of two operators restarted. The median had been over 0.7 s for 12 s, against 30 ms before |
| 9 | 56% | 6 of 96,871, up to 5.3 s | In the last episode, with two liars. The median was over 0.3 s from the first second |

Nothing was refused while five operators served. The stolen time is the suspected cause, and no experiment has shown that: seed 7 passed with 46%. Run both on idle cores, and then under a CPU quota.
