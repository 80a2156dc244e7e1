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

A call is old after 40 ms. The window starts at 32 for a connection, and doubles with each round trip while answers take under one and a half times the quickest, plus 4 ms.
Old calls always keep a third of what is in flight, so they cannot starve. If the least window is slow too, the quickest time is raised, or one quick read would keep the window shut on a slow disk.

Emergency calls, the client's own questions and the proxy's linked writes are never old.
