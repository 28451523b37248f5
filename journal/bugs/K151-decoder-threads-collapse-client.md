# K151: a default native client collapsed at a few thousand lookups a second

Found by the fault campaign of release 0.4.0, which blamed stolen CPU time. A model tester then showed it on idle cores.

## Symptom

With no fault at all, a client with default options reached thousands of threads, started lookups seconds late and let them time out. A quarter of the
campaign's schedules failed. `tpir bench` hid it, because it accepts late results unless `--decoding-deadline` is given.

## Cause

The fix of K67 gave each decoding a new thread, and parked a thread of the blocking pool beside it. Every start and exit takes the process's memory map lock,
so any delay made the pool grow, which slowed the starts further. The queue before the lookups had no limit, so overload ended in timeouts.

## Options

`tpir bench --decoding-deadline --lookup-timeout 5` for 6 s, 3,000 x 200 B through relays, release builds. The cluster and the generator each had four vCPUs of a
host whose other cores were busy. One run each, except the last row.

| Design | 3,000/s: p99 ms; most threads | 4,500/s: answered a second; p99 ms; most threads | Generator's CPU ms for a lookup at 4,500/s |
|---|---|---|---|
| A thread for each job, as released | 2,273; 1,406 | 2,004; 7,004; 2,527 | 1.04 |
| The same, with at most 64 starting at once | 308; 268 | 2,605; 3,624; 353 | 0.91 |
| The same, with at most 8 | 14,735; 69 | 782; 31,300; 70 | 0.86 |
| At most 8, and no parked thread | 15,188; 60 | 719; 35,523; 61 | 1.19 |
| The blocking pool's own threads, which brings K67 back | 77; 106 | 4,467; 172; 223 | 0.50 |
| **A new thread for each batch, one starting at a time** | 76; 18 | 4,498 and 4,513; 95 and 110; 20 | 0.44 |

The first guess was that a bound on the threads would suffice. It does not: a new thread waits about 10 ms for a busy core, so a low bound starves the client and a high one
still fills the cores with starts. A pool of decoder threads was rejected on paper. A deadline that waits for a reused thread to start reads its earlier work, and one that does not wait
makes every slow wake-up a refusal.

## Fix

`native/decoder.rs` keeps one queue for all clients of a factory. One thread starts at a time, at most every 2 ms, takes the queued jobs, fixes all their deadlines and only then runs their
work. A job's deadline grows by the declared budgets of those ahead of it, and never by their durations. No slot is freed by the end of any work, so there is none to read. A job keeps its lookup's permit
until its thread has started, which bounds that queue.

`LookupQueue` refuses a lookup on arrival if the queue has lasted 0.5 s and the expected wait exceeds half of the timeout. The estimate uses the time from a permit to the verified row. It takes the
least of three samples, so that an outage does not cause refusals after its end. A single burst still waits for its whole timeout.

**Cost.** Concurrent `get_converted` calls and searches that share a thread wait for each other's whole allowance: 20 ms or one round delay each. A job that overruns its deadline can make the later jobs of its batch late.

## Tests

`a_backlog_of_jobs_shares_a_few_threads`, `deadlines_of_a_batch_follow_the_budgets_and_not_the_work_of_earlier_jobs` and K67's `a_thread_that_has_done_key_dependent_work_does_nothing_else` in
`native/decoder/tests.rs`, and `client_at_three_times_its_capacity_refuses_the_excess_at_once_and_without_a_query`.
