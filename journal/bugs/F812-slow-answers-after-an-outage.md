# F812: lookups take over 5 s just after an outage (open)

- **Found by:** The fault campaign, seed 101, at 1,200 lookups a second on a saturated host. Two of five runs failed, with 219 and 32 slow answers. None was wrong.
- **Trace:** The second failure, in the dev profile, logged each slow lookup's phases. 3,613 lookups from the outage were still unfinished 1.6 s after the first slow one had started. Those that started in its
  second waited up to 2.1 s for a permit, up to 2.1 s for answers, and up to 3.8 s in the order of results.
- **Not the cause:** The rule of F472. It applies after 5.35 s in the queue, half of this schedule's timeout. The longest wait was 4.5 s, and no lookup yielded.
- **Second trace:** Seed 13 on two or three cores, with `--scenarios publisher-faults,all-killed,clock-steps`. Each wait of `hold_result` averaged under 0.3 s in
  most seconds. The time went to heads (up to 3 s), the backlog, answers, and a decoding deadline that the stalls of the client's own thread had lengthened to over 1 s.
- **Fixed in part:** Two faults made verified rows repeat, which kept the host saturated.
  1. A row left the queue of results after 1 s without a poll, which is less than the longest decoding deadline. It now stays for 3 s while it is decoded.
  2. A result at its timeout overtook every row that was being decoded, and those then reached their own timeouts. It now waits for them, for up to 2 s.

  The three clients ran together on eight cores, three times, with a timeout of 5 s:

  | Client | Overtaken | Timed out | Answered after over 5 s |
  |---|---|---|---|
  | Before | 0, 1,312, 5,052 | 0, 267, 2,858 | 0, 238, 1,756 |
  | With 1 | 0, 0, 3,022 | 0, 10, 577 | 0, 666, 833 |
  | With both, in a draft that polled without pause after the timeout | 0, 52, 124 | 0, 6, 45 | 0, 825, 1,268 |

  The final client then ran beside the former one, three times on busy cores. It passed each time, and the former one failed each time, with up to 1,041 slow answers.
- **Cost:** A verified result can return up to 2 s after its timeout. A future that is no longer polled while its row is decoded delays the others once by 3 s instead of 1 s.
- **Still open:** A host without spare CPU time still answers late. Every lookup of an outage sends its own rounds of heads, and all query together afterwards. Sharing
  those rounds was not tried. Release 0.3.0, with its own harness, failed the same scenarios on two cores in both of two runs.
- **Test:** `reproductions/faults/harness_schedule_fails.py many-liars`. It may not show on an idle host.
  `native::row_with_a_long_decoding_deadline_is_not_overtaken_even_by_a_result_at_its_timeout` covers the fixed part.
