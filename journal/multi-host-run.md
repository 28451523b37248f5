# The run on separate hosts

The sections up to "The rehearsal" were written before the run. `docs/multi-host.md` has the steps and the targets, `docs/performance.md` the results, and
`where-time-goes.md` their breakdown.

## The question

Do 15,000 new browsers a second get verified records of the 2M x 4 KB text table at p99 <= 250 ms, without a refusal, for ten
minutes, on 24 cores for each operator and 80 for all relays? Is their peak 2.6 times that of a third of them? Does that rate hold while
hosts, operators and relays fail?

One host cannot answer this. Its 32 cores are a twelfth of those needed, its nodes share one memory bus and no network, and nothing on
it can go silent or lose power. Each failure is developed in a rehearsal first, and the hosts only confirm it at full size.

## Sizes

| Role | Hosts | Cores each | Why |
|---|---|---|---|
| Owner | 3 | 4 | One publisher each. Host 0 also creates the table and imports. |
| Operators | 7 x 3 | 8 | Three replicas, so that two remain after a failure. One host also has the mirror. |
| Relays | 20 | 4 | A host's tunnel is one thread, and carried about 1,000 relayed lookups a second in the prototype. Each gets 820. |
| Generators | 35, of which 3 are spares | 4 | 469 lookups a second each, at 3 to 4 ms of CPU time. |

That is 79 hosts and 400 cores. With the spares, the servers get 16,400 lookups a second.

| The scan hosts | Size file | Scenarios |
|---|---|---|
| All have GFNI | `production.toml` | All |
| Any lacks it | `reference.toml`, the 1M x 1 KB table | All |
| The same hosts, afterwards | `production-sharded.toml` | `peak-search` only, since three shards without a replica survive no failure |

The surge asks 1,400 lookups a second of each generator. It has the cores for that only if most are refused before a query is sealed. If
more than three are late, that row is inconclusive, and is repeated with more generators and nothing else changed.

## Schedule

1. Start the owner's three hosts alone. The table takes 26 CPU minutes, which is 1.5 core-hours there and would be 45 with every host waiting.
2. Add the other hosts, `start`, `wait` and `write-imports`. Check their CPUs first, since the table depends on them.
3. `control`. If it misses 250 ms, the network or the generators are the limit, and no later miss can be attributed to tpir.
4. `steady` with `--event-seconds 30`. If it misses, run `peak-search`, and use the rate that it finds for everything else.
5. `steady`, `peak-search` and `peak-search-third`.
6. The failures, in the order of `describe`. `release` and `growth` are last, because they change the table.
7. `control` again.

The loads take 51 minutes. With 45 s between them and ten minutes of set-up, that is about 510 core-hours. Fetch the results after each
scenario, since a host can be lost.

## The rule for excluding a generator

It is fixed here and in `results.py`. From the end of the warm-up to the end of the load, a generator is excluded if

- its host lost more than 0.5 cores to other tenants on average, or
- it started its lookups more than 20 ms late at p99, or
- it has no result.

A peak search applies the rule only up to its stage at the stated peak, since its later stages overload the generators too.

In the prototype's runs, generators that lost under one core agreed within 20 ms at p99, and one that lost three made the whole tail. Half
a core is on the safe side of that, and 20 ms is the limit that `tpir bench` already has. The report prints the figures with and without the
excluded generators. With more than three excluded, the rest offer less than 15,000 a second, and the run is inconclusive. A wrong answer
counts at any generator, and no server is excluded.

A start delay can also be an effect: slow servers leave a generator with more lookups in progress. That would make many late at once, so
it gives an inconclusive run and not a better one.

## What the earlier runs lost, and what prevents it

| Loss | Now |
|---|---|
| Generators needed 30 s to list 2M keys, and the start time had passed | They list 100,000. A server's work does not depend on the key. `run` refuses a time that is too near, and `cancel` ends a scenario that only some hosts began. |
| 41 generators ran out of their 20,000 file descriptors | `start` computes the connections that all servers can keep, and refuses a size that does not fit. The production size needs 19,100 with every relay dead. The hard limit could not be raised on the development host, so the size does not rely on that. |
| The histories were too large to merge | Each generator checks its own answers, and keeps a histogram for each second. |
| A release was checked only on unchanged keys, and the load covered half of it | `--concurrent-import` checks the changed keys too. An import that outlasts the load misses its target. |
| A mirror was lost at an unknown time | A node that has exited, or a host without a complete journal, makes the run invalid. |
| The control had the direct path's five connections | The control follows the relayed path's first hop. It omits the links from relays to operators. |

## Wrong guesses in the rehearsal

- That 7 s is enough between `run` and the start. Under other load, 23 hosts on five cores took 6 s to start their interpreters. Some began
  the scenario and others refused it, which is why `cancel` exists.
- That any failure ends `wait` early. The generators waited nine minutes for servers that had exited at once. Wait on the servers first.

## The rehearsal

Five shared Zen 5 cores with GFNI and no stolen time, the product at 7a48f57d, 20,000 x 1 KB, two replicas and three relays. The load was 120
lookups a second, about a third of the peak there, and each event took 12 s. One run each; no lookup was wrong, refused or timed out.

| Scenario | p99 ms: whole run; worst second | Verdict |
|---|---|---|
| `control` | 14; 30 | Met |
| `silent-hosts`; `power-loss` | 75; 225 and 130; 200 | Met |
| `operators-down`; `operators-paused` | 95; 185 and 85; 190 | Met |
| `liars`; `rare-liars` | 105; 190 and 80; 110 | Met |
| `relay-dies` | 345; 550 | Inconclusive, since all generators were late |
| `rolling-restart`; `relays-dead` | 180; 355 and 105; 190 | Met |
| `scan-start` | 220; 375 | Met |
| `pauses-with-relays` | 850; 1,100 | Missed: a reader waits a second for a silent relay |
| `release`; `growth` | 600; 900 and 460; 950 | Missed, before the pacing of `bulk-pacing.md` |

A paused relay's own lookups have since been exempt, like those of a dead one, and `pauses-with-relays` is reported apart from `pauses`. To
meet 250 ms for them, a client would have to ask a second relay after about 150 ms. That would double the connections of every phone, whose
round trip alone takes that long.

The first rehearsals used addresses of 198.18.0.0/15, which a relay treats as public. At higher rates its limit on one client's connections then
sent the generators to the direct path. The hosts of the real run must have private addresses too; `client_limit_refusals` in the detailed report shows it if not.

### After the relay's tuning

The same cores and size, with the relay of 31a24c11 and bulk pacing, at 300 lookups a second. Other work shared the host. No answer was wrong, and in the table none
timed out. Two more runs, of `relays-dead` and `pauses-with-relays`, coincided with a load on every core. There 12% and 20% of the lookups timed out.

| Scenario | Result | Verdict |
|---|---|---|
| `operators-down`; `relay-dies` | p99 190 and 215 ms in the worst window | Met |
| `pauses`, twice | p99 230 and 215 ms, but 270 in the worst window | Missed |
| `pauses-with-relays`, twice | 350 and 650 ms in the worst window, without the paused relays' share; 0 and 7 refusals | Missed |
| `relays-dead`, twice | Once the direct path served everything. Once it collapsed, with 3,019 refusals, of which 1,902 came over 5 s after the relays had started again | Missed; inconclusive |
| `surge` | All 890 lookups a second were answered, and it was normal 2 s later. The generators saturated before any server shed | Inconclusive |
| `silent-hosts` | Worst second 155 ms, until a load on every core began after the event | Inconclusive |
| `growth` | 455 refusals, and the worst window was in the relayout, whose build shares the operators' cores here | Missed |

The last second of several runs was their worst, because the rehearsal started its collecting processes then. It now waits 3 s. That spoiled
the first runs of `pauses` and `relays-dead`.

## The run

All hosts were Zen 4 with GFNI, so the production table was used. It took about 900 core-hours. No answer was wrong in any run.

**The exclusion rule failed.** It excluded more than three generators in all but two of the runs, so nearly every verdict is formally inconclusive. The published figures are therefore those of all
generators. The generators' rates were lowered so that all 35 together offer the stated rate. The failures ran at 8,000 a second, since five operators saturate near 11,500.

| At about 15,000 a second, in order | p50; p99 ms | Refused in 40 to 50 s | Mean stolen vCPUs of a scan host |
|---|---|---|---|
| As planned: 20 relays, 15,900 offered | 415; refusals | 67,073 | 1.1 |
| With halt polling of 5 ms, and the scan variants | 330; refusals | 17,929 | 0.6 |
| 40 relays of 2 vCPUs | 495; refusals | 38,320 | 0.6 |
| 36 relays of 4 vCPUs, polling of 1 ms from here on | 360; refusals | 36,949 | 1.3 |
| With operators' penalties, and a second relay after a refusal | 310; 2,500 | 2,728 | 0.5 to 1.7 |
| 20 of the 36 relays, final build | 345; refusals | 7,577 | 0.5 |

The rows are not alternated, and the hosts' noise is as large as most differences.

**Stolen time was mostly the wait of a vCPU that wakes up.** Busy loops on all hosts lost only 1% to 4% on most, while idle ones lost up to 1.5 vCPUs. The guests came with halt polling off. We
set `guest_halt_poll_ns` in them, which keeps an idle vCPU spinning. In the control, that changed p99 from 8,750 to 495 ms, and the excluded generators from 21 to 4; a later control with
polling on three of four vCPUs had 1,450 ms. With polling, every relay showed about 0.5 stolen vCPUs, presumably the hypervisor's network thread within the guest's quota.

### Scan variants

[`scan-variants.patch`](../experiments/multi-host/scan-variants.patch) has them as environment variables. Each operator ran another one in the same run. Cells are the percentages of an operator's scans
over 100 ms, for its three hosts, at 15,000 lookups a second.

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Default: 9 stripes, passes of 40 ms, niceness 5 | 27 to 30 | 1 to 4 | 40 to 70 |
| Passes of 20 ms | 24 to 25 | | |
| 16 stripes; 12 stripes and 20 ms; 7 stripes and 20 ms | 23 to 38; 15 to 22; 24 to 33 | | |
| Niceness 0 | 4 to 10 | | |
| 12 stripes, 8 threads, niceness 0, 20 ms | 0 to 1 | 5 to 7 | |
| The stripe with the oldest query first, in five combinations | | 11 to 52 | |
| The same with 10 stripes and no limit on a stripe's duty; with niceness 0 | | | 34 to 58; 37 to 46 |

None was kept. The hosts of two operators were faster whatever they ran, and the default was best when it had those. The stripe with the proof needs 10% more time than the others.

### What the failures found

- Unequal operators and liars: `operator-balance.md`.
- When two operators died, the retries of the lookups in progress raised the offered rate by a third, which counted as a surge and cancelled the grace period. 2,235 lookups were refused. With the
  threshold at twice the served rate instead of 1.25 times, 9 were. One run each. `scan-start` ran before that change, and had 877.
- `surge` at 36,000 a second saturated the generators. Relays then reset connections, 2 million went to the operators, 23 generators ran out of file descriptors, and the rest had 21,478 timeouts. `surge-third` was added for that.
- With one or two replicas for each operator near their capacity, up to 45% of the lookups needed a second attempt. We suspect the credit, which is divided among 36 links. It was not examined.
- A release of 400,000 titled records had not ended after ten minutes, and was cancelled. The leader was busy on 4.5 cores and had rewritten 9.4 GB. `growth` and `pauses-with-relays` did not run.

### Wrong guesses

- That more and smaller relays would relieve the tunnel within 80 cores. A relay of 2 vCPUs was 90% busy or stolen at 375 lookups a second.
- That 24 s would always be enough for the generators to list 100,000 keys. After the rolling restart it was not, and a run of ten minutes measured nothing. Later runs list 20,000. Check the generators once the load has begun.

## The second run

This section's first two paragraphs were written before it.

**The questions.** What does the release's code reach when every node runs one build with the default scan settings? The first run mixed builds and scan variants. Do the operators' penalties gain
anything below saturation? Do lookups stay normal during growth with a relayout, which has not run, and during a scan server's start, which ran before its fix? One host cannot answer
these, for the reasons above. The hosts are those of the first run's last rows: 24 vCPUs for each operator, 36 relays and 35 generators.

**The rules.** The control runs first. If it misses 250 ms again, the failures whose rows had one build are not repeated. The penalties are compared in three alternated pairs at
12,000 lookups a second, and stay only if they lower p99 or the refusals in at least two pairs without raising the other. The figures include every generator.

### Results

The hosts were Zen 4 again, and the run took about 490 core-hours. The control had a p99 of 1,350 ms, so only the rows below were repeated. No answer was wrong. `docs/performance.md` has the figures.

**The generators were changed once.** With 35, those that lost 1.3 to 2 of their 4 vCPUs saturated, with a p50 of up to 1,350 ms against 175 at the others. Two ran out of file descriptors at 15,000 a second, in a run of 25 s with
p50 395 and p99 3,250 ms. After the first pair of `operator-balance.md`, the eight that had lost most CPU time were replaced by 19 new ones. None failed afterwards. No server was replaced.

| Row | First run | This run | Why they differ |
|---|---|---|---|
| Ten minutes at 15,000 | 14,080 answered a second; p50 240 ms; 1,166 refused; 640 timed out | 14,775; 330 ms; 145,033; 2 | Three generators had failed in the first, which relieved the servers |
| Two operators pause | 0 refused | 2,616 | One of the five others had a host that lost 3.8 vCPUs. We infer that the retries' backlog outlasted the relays' grace period of 1 s, since all 36 shed |
| Two lie in 1%; a relay dies | p99 395; 550 ms | 1,000; 700 | The seconds before these events already had 460 to 850 |
| A scan server starts | 877 refused; ready in 3 to 32 s | 0; 2 to 15 s | The threshold for a surge was raised in between |
| Every relay dies | 0 refused | 21,154, and 93 timed out | Not examined. Latency rose for 7 s before the first refusals, so the queue was outside the scan servers' control, as in K24 |

In the first run, four operators had a scan variant during the rows of paused operators, rare liars and dead relays. Its better figures for those are therefore withdrawn.

**Refusals follow the stolen time, and not the run's age.** Half-minutes in which a scan host lost 0.45 to 0.7 vCPUs on average had 26 to 1,177 refusals. Those with 0.75 to 0.85 had 54 to 5,296, and those with 0.95 to 1.1 had 34,000 to 45,000.

**Growth found a slow import.** 200,000 new titled records are a tenth of the table, so they were indexed in place. After 560 s, 3 of 20 sampled keys were present, and 2.9 GB of rows had been rewritten. Without lookups, the leader made 0.45 versions a second on 6.6
busy vCPUs. Creating the whole table had taken 274 s on that host.

**A mistake.** The first attempt at the long run had its start 30 s ahead, and the command reached the hosts just too late. Nobody checked, and they idled for eleven minutes, which was 100 core-hours.

## Figures of release 0.4.0

The size file then had three hosts for each operator.

The table has 2M text records of 4 KB, and every lookup is by a new browser through a relay, with stalls, for one of 20,000 keys. [`scripts/multi-host`](../docs/multi-host.md) ran the load with the size
`production-tunnel.toml` on Zen 4 hosts with `avx512-gfni`, at commit 7faba1b9. Each operator had three hosts of 8 vCPUs, and there were 36 relays and 46 generators of 4. The only option that is not the default is the relays'
`max_connections = 4000`. The network is a user-space tunnel that uses the hosts' own cores, and the guests' `guest_halt_poll_ns` was 1 ms. Other tenants took 0.3 to 1.3 vCPUs of a host on average, and up to 4.6.
Release 0.3.1 did not run on these hosts.

**15,000 lookups/s miss p99 <= 250 ms, and so does every other rate on these hosts.** The control without a scan misses it too. The figures include all generators,
because the [exclusion rule](../docs/multi-host.md#generators) removes a third to a half of them. The [journal](where-time-goes.md) says where the time goes.

Rows with † are from an earlier run, whose nodes had several builds from dbe56016 to d0c05dfe, with 35 generators and `max_connections = 8000`.

| Load | Lookups/s | p50 / p99 ms | Refused; timed out |
|---|---|---|---|
| 10 minutes, with 9.2 million checked answers | 15,000 | 330 / a refusal | 1.6%; 2 |
| 25 s, three times. The first had 35 generators | 12,000 | 210 / 2,250, 215 / 1,450, 175 / 1,450 | 140, 0, 81; 0 |
| The control, for 20 s with 35 generators | 15,000 | 55 / 1,350 | 0; 0 |
| 40 s on 20 of the relays, which is 80 vCPUs † | 15,000 | 345 / a refusal | 7,577; 1 |
| The highest stage of 8 s with under 0.1% refused: all hosts; a third of the replicas and relays † | 13,200; 4,000 | p99 1,650; 700 | |

15,000 a second is the capacity of these scan hosts. Of the long run's refusals, 84% came in its last 85 s, when other tenants took 1.0 vCPUs of a scan host instead of 0.7. tpir used 18.0 vCPUs for each operator and 28 for
all relays. With the tunnel, their hosts used 19.7 and 63. `tpir plan --network-per-core 100` implies 16.8 and 57 busy ones without a failure. That option's value was fitted to the earlier run.

Five operators saturate near 11,500 lookups/s here, so the failures ran at 8,000. Without a failure, p50 is then 120 to 180 ms, and a second's p99 is 260 ms to over a second.

| Event, for 10 to 20 s unless stated | p50 / p99 ms | Refused | Notes |
|---|---|---|---|
| Each server pauses for 2 s, 2% of the time, for 100 s † | 145 / 850 | 0 | |
| One host of every operator is silent; loses power † | 180 / 750; 270 / 800 | 0; 0 | The event's worst second had a p99 of 1,200; 1,250 ms |
| Two operators are killed † | 175 / 650 | 9 | p50 was back within 2 s |
| Two operators pause | 165 / a refusal | 2,616 | All were in the first second or before it, and p50 was back within 2 s |
| Two operators lie in every answer †; in 1% | 160 / 600; 160 / 1,000 | 0; 0 | p50 was back within 2 s |
| A relay dies | 150 / 700 | 0 | |
| Every node restarts, in 90 s † | 125 / 335 | 0 | At 6,200/s, since eight generators failed to start |
| The first 200 s of a release of 20% of the records † | 150 / 550 | 50 | The release had not ended after ten minutes |
| The first 8 minutes of an import that adds 10% | 155 / 700 | 0 | It was far from its end, so the relayout did not run |
| A scan server of every operator is killed and started | 150 / 750 | 0 | Ready after 2 s beside the mirror, and 9 to 15 s through the tunnel |
| Every relay dies | 375 / a refusal | 21,154 | The direct path saturated after 8 s. Refusals took 7.8 s at p99, and 93 lookups timed out. Readers returned within 5 s |
| From 16 to 14,400/s, on the third whose peak is 4,000 † | | The excess | 3,200/s were answered, and refusals took 850 ms at p99 |

No lookup timed out in the other rows. The same surge on all hosts overloaded the generators, and has no result.

## The third run

This section's first three paragraphs were written before it.

**The question.** With dozens of relays on a real network, did the fixes to credit, retries and failover remove the refusals and the tail at 1 s? One host cannot answer it: 15,000 lookups a second need
about 250 busy cores, and the credit of 28 scan servers is divided among 36 relays only at that rate. The targets are 15,000 a second for ten minutes without a refusal on 32 vCPUs for each operator, and no
refusal at 12,000 when two operators or a relay pause. p99 must be at most 250 ms, or within 200 ms of the control's if that misses too.

**The size** is that of the second run with a fourth scan host for each operator: 113 hosts and 576 cores, for at most 500 core-hours. Fewer relays or generators were saturated by their tunnels before.

**The rules.** The control runs first. Release 0.4.0 then runs on the same hosts, for 30 s at 15,000 and with two paused operators, because the fourth host alone might remove the refusals. The new build then
opens that release's data. Every run and every generator is reported, and no host is replaced after its latency is known. If a scan host lacks GFNI, the table is 1M x 1 KB.

### Results

Every host was Zen 5 with GFNI, and the run took 350 core-hours. No answer was wrong in 15.8 million. The new build opened the data of 0.4.0 after all nodes had been killed. These are all runs, in order, with all generators.

| Build | Scenario | Lookups/s | p50 / p99 ms | Refused; timed out | Mean stolen vCPUs of a scan host |
|---|---|---|---|---|---|
| 0.4.0 | `control` | 15,000 | 30 / 650 | 0; 0 | 0.4 |
| 0.4.0 | `steady`, 50 s | 15,000 | 135 / 550 | 0; 0 | 0.6 |
| 0.4.0 | `operators-paused` | 12,000 | 125 / 455 | 3; 0 | 0.5 |
| 2325e080 | `steady`, 50 s | 15,000 | 155 / 650 | 0; 0 | 0.9 |
| 2325e080 | `operators-paused` | 12,000 | 155 / 750 | 0; 0 | 0.5 |
| 2325e080 | `relay-pauses` | 12,000 | 145 / 550 | 0; 0 | 0.8 |
| 2325e080 | `steady`, 85 s, with the scan's niceness switched every 10 s | 15,000 | 155 / 950 | 0; 0 | 0.8 |
| 2325e080 | `operators-paused` | 15,000 | 155 / 650 | 0; 0 | 0.5 |
| 2325e080 | `relays-dead` | 8,000 | 255 / 6,000 | 0; 19 | 0.9 |
| Relays of 483c720a | `steady`, 50 s | 15,000 | 120 / 600 | 0; 0 | 1.1 |
| Relays of 483c720a | `steady`, 620 s | 15,000 | 110 / 600 | 0; 0 | 0.5 |
| | `control` | 15,000 | 25 / 240 | 0; 0 | 0.5 |

**The refusals are gone, but this run cannot credit the fixes.** Release 0.4.0 refused only 3 lookups on these hosts, which are faster and more numerous than those of the second run. Neither build was near its capacity.

**The tail is not gone.** p99 was within 200 ms of the first control, and 360 ms above the second, so that target is missed. In 90 of the 620 seconds it was a second or more. The exclusion rule again removed 6 to 44 generators, so every formal verdict is inconclusive.

**Build 2325e080 had a higher median than 0.4.0,** by 20 to 30 ms in both pairs, and we did not find out why. It was not the scan's priority: switching the niceness between 0 and 5 within a run did not move p50. That run showed that half of the
scan hosts were nearly idle, and [using them all](relay-routing.md#replicas-on-separate-hosts) gained 35 ms. The failures were not repeated with that change.

With every relay dead, the direct path served all 8,000 a second, but a typical lookup spent 870 ms on its connections. The generators were then 80% busy or stolen, and we did not separate their delay from the servers'.
