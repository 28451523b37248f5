# Timeouts on slow links

## Problem

At 20 KB/s a lookup at production row width needs over 20 s, and was refused whatever its timeout. Four fixed timers
were in the way: 10 s for a request, 10 s before a round was repeated, 4 s before a directory was requested again, and
6 s for a ping whose acknowledgment was queued behind the answer.

## Design

| Question | Choice | Reason |
|---|---|---|
| What is progress? | 1 KiB received on the connection | An answer is one HTTP/2 frame, which h2 delivers whole. Ping acknowledgments are 39 bytes a second |
| And for an upload? | A fixed allowance at 100 kbit/s | The socket accepts a share at once, and `fetch` reports nothing |
| Whose progress extends a round? | That of three operators | One of them is honest |
| What bounds a liar that never stops sending? | The lookup's timeout | Cancelling when the row verifies would show that moment |
| What does a missed ping do? | It retires the connection and keeps its requests | A longer ping timeout would delay recovery from a partition |
| Cancel a redundant directory download? | No | The server has already written it to its socket |

## Result

A local cluster with 63 KB rows, behind a token bucket of 160 kbit/s each way with a 30 KB queue and an MTU of 1500.
One run each of `tpir get --timeout 120`: the old client was refused after 121 s, and the new one succeeded in
25.3 s. The table had few rows, so its shares and directory were small; a slow directory was only simulated.

## Wrong guess

A source that is sending a directory gets up to a quarter of the timeout, which seemed to leave half for the rest. The
simulation then refused a lookup: both liars were the first sources, a query round was lost, and they could be chosen
again. The session now avoids the last two sources that were too slow.

## Cancelled requests

h2 sends everything that is queued on a stream that has not opened, and only then the reset. A request now waits for the
server's stream limit outside h2, and its body is queued once the stream has capacity. If the socket is full, the
headers of a cancelled request are still sent, followed by the reset.
