# Old calls take only a leader's spare time
<!-- topic: the Go client -->

## The problem

The Go client sent its calls in the order in which they came. After a burst, each new call therefore waited behind all the excess, for up to a quarter of its deadline.
After a failover, the new leader's first round had everything that had piled up, so its first answer came 35 to 80 ms after its election at 50,000 calls a second, against 12 at a light load.

## The options

| option | why, or why not |
|---|---|
| fail a call that has waited 100 ms | A failover, or a program that begins 30,000 calls at once, would fail calls that succeed today. |
| send the newest first | A fixed pool of callers would starve some until they failed, where today all wait a little. So would a write whose outcome is in doubt. |
| send nothing while the oldest call in flight is late | The leader could not see the overload, and so could not refuse by priority. |
| **two queues, and a window for the old calls that follows the answers' delay** | Nothing fails that did not before. It is one rule for both cases. |

[The window has since changed](after-an-overload.md). A call is old after 40 ms. The window starts at 32 for a connection, and doubles with each round trip while answers take under one and a half times the quickest, plus 4 ms.
Old calls always keep a third of what is in flight, so they cannot starve. If the least window is slow too, the quickest time is raised, or one quick read would keep the window shut on a slow disk.

Emergency calls, the client's own questions and the proxy's linked writes are never old.
An emergency call is also admitted up to `MaxCalls` when a standing queue has lowered the bound.

## The herd of goroutines

That alone hardly shortened a failover. Timestamps showed why: the end of a connection gave each of a pipeline's 2,000 calls in flight a goroutine, and the next connection waited 26 ms behind those.
So a call whose connection ends, or that is shed or turned away, is now settled and queued again in place.

These are ms from the election to the first answered write, with `measure gap stop --rate 50000 --plain --async`. Everything shared four cores of a crowded machine, and the data was in memory.

| | without | with |
|---|---|---|
| the backlog's window, eight clients | 59, 62, 54, 166; 51, 85, 101, 226 | 71, 35, 75, 152; 67, 43, 39, 201 |
| that and repeats in place, four clients, in turn | 84, 98, 85 | 65, 38, 34 |

## Bursts

With `measure overload --peak 15000 --times 8 --duration 2s`, voters on one crowded core and pipelines, new calls waited 1 to 26 ms in the client while thousands of old ones did, and the old ones were gone 1.3 s after the burst.
**The aim of 15 ms within a second is not shown.** The generator keeps what exceeds its own bound in order of arrival, which the client cannot see. With a goroutine for each call, the write median in the two seconds
after the burst was 115 and 13 ms, against 1,114 and 172 with the old client and generator. Those are single runs, and some calls still failed in both seconds. Emergency calls had a p99 of over 2 s with either, before they were admitted apart.
