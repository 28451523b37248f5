# How long a refusal takes on the direct path

## The problem

With every relay dead on separate hosts, refusals took 7.8 s at p99 (K120). Behind a saturated link, connected clients timed out (K24). In both, the queue was outside the scan servers, so their advice waited in it.

## Connected clients

A lookup that recent advice shed waited for newer advice for three times the latency of a head, which such a queue raises to seconds. It could also wait for heads, for metadata or in the backlog first.

| Option | Result |
|---|---|
| **Chosen:** refuse once three operators' advice has shed the lookup's priority for 0.75 s without a break, in any phase without a query under way | With replies delayed by 0.5, 1 and 2 s, every refusal in the simulation takes under 1 s once the first advice has arrived. Before, that failed from a delay of 1 s |
| The same without renewing the advice | While all lookups waited for metadata, the advice expired, and refusals took 2.1 s. A shed lookup now asks for heads in any phase, which concurrent ones share |
| Refuse at the first such advice | Not built. A backlog that overloads the operators for a moment would be refused whole (K18) |
| No new round after 1 s, for any lookup that has seen an overload | Not built. It turns the late answers of admitted lookups into late refusals |

The scripts of K24, K18 and F812 need eight idle cores and were not run with this rule, so those bugs stay open.

## New readers

Nothing changed for them. A browser sees a shed connection as a failed one (K38), so it has no sign from three operators. A native reader sees resets, but a proxy without a backend sends them too (F913): ending
its search for a live replica after 1 s would refuse readers on slow links beside healthy operators.

Counting a handshake's wait from the connection's age was not built either. No run showed a long accept queue, and after a pause of the process it would reset every connection that had waited.

## Measurement

`reproductions/relays/dead_relays_saturate_direct_path.py` puts the seven scan servers on one core with the portable kernel, and all else on two. It offers three times the highest goodput of a rising series, for 12 s.

| Client | Readers | Stolen | Goodput of the peak, each second | Refusals' p99 and maximum | Refusals ended after |
|---|---|---|---|---|---|
| Before | New browsers | 40% | 121 of 104 | 2.0 and 2.7 s | 2 s |
| Before | New browsers | 28% | 132 of 165 | 0.76 and 0.94 s | 1 s |
| After | New browsers | 0.1% | 161 of 181 | 0.35 and 0.52 s | 1 s |
| After, with the servers' new admission | New browsers | 21% | 60 of 187 | 2.2 and 3.0 s | 1 s |
| The same | Connected | 10% | 348 of 424 | 0.07 and 0.10 s | 1 s |

No lookup timed out. The one undisturbed run met the criterion except for its goodput of 89%, and the others allow no comparison. Runs with other table sizes, while the script was written, are omitted: the generator or a single pass was too slow in most.
With a third of the time stolen, the generator itself was the queue: a refused connection to a dead relay on the loopback interface took up to 1 s.
