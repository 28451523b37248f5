# The thread that draws makes no request

## Problem

Testers of release 0.4.0 told two guides apart in up to 32 visits of 32. The page's main thread drew the guide, and also read the prefetched
view and parts, and waited for the icon (F1001 to F1003). Any step of a request that waits for that thread shows when the drawing ends. The clock's
request, the renderer's `import` and the retry after a clock correction had the same form.

## Options

| Design | Outcome |
|---|---|
| Abort the prefetches when the client starts | Loses the directory's download, which is then still running on a slow link. An `import` cannot be aborted |
| Draw only after all prefetches have ended | A silent relay would block a result that another has delivered |
| Prefetch in the network worker | Its source is at the end of the document, and it starts after the module, so the link would be idle for the round trips that the prefetch saves |
| **A small loader worker in the inline script** | Chosen. It starts while the main script and the module occupy the link |

The main thread keeps three downloads: the document, the main script and the lookup module. No lookup can start until all have ended. The renderer
arrives as text from the loader, and runs as an inline script whose hash is in the policy. `blob:` in `script-src` would have allowed any script.
The retry after a clock correction now runs only if no other result can be drawing.

## The test

`web/test/page-traffic.test.ts` lists the requests of a visit, and repeats the visit once for each. It holds that reply until the drawing
starts, blocks the main thread there, and then sends an endless body. Every request must end, and every request of the undisturbed visit must arrive, while
the thread is blocked. That needs no statistics. The document's own resource list must have only the script and the module.

A wrong guess: the endless body first failed in Firefox, which looked like a dependence on the main thread. In a page with only a worker, Firefox
reset an aborted stream in 3 of 6 cases, one each with an idle, a waiting and a spinning main thread. In the others it only stopped reading. The test therefore ends the body in Firefox.

## Late results (K12)

A refusal for a late record or ranking has `waitForResult`. The page calls it at once. Waiting for a tap on "Try again" would add seconds to the time of
the reader's next request, and a reader who repeats the action in another way would send a query. Waiting at once adds only the lateness, beside a drawing that
was never hidden from the reader. `acceptsLateResult` was no alternative: it repeats the query if the floor passes a late result.

A late choice of a search's lookups has sent dummy queries, so there is nothing to wait for. That part stays open.

## Cost

`npm run measure` with the profile `slow-4g`, on the MedQuAD guides. The cluster and the browser shared three cores of a busy host. Each cell is the range of the medians
of three alternating runs of three visits.

| Seconds | 0.4.0 | With the loader worker |
|---|---|---|
| A link with an empty cache | 2.16 to 2.23 | 2.20 to 2.26 |
| A link a day later | 1.18 to 1.32 | 1.37 to 1.41 |
| A link with everything cached | 1.14 to 1.31 | 1.31 to 1.37 |
| A search | 0.65 to 0.73 | 0.65 to 0.74 |
| A tap | 0.27 to 0.29 | 0.27 to 0.30 |

A first visit downloads 455 KB instead of 446 KB. A cached visit loses about 0.15 s, probably because no download hides the start of the worker.
