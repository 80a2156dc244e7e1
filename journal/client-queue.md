# How many calls the Go client lets queue
<!-- topic: the Go client -->

[The Go client](go-client.md) was to carry 200,000 calls a second on four cores. Each call in progress is a blocked goroutine, so their number decides what happens when more is offered than can be served.

Figures are from 32-vCPU AMD EPYC virtual machines that ran nothing else, with the client's process kept to four cores. Those marked *busy* are from a crowded Xeon.

## What went wrong: the collector

The first version collapsed at 200,000 a second, with 45% of the calls failing, although it cost 14 µs at 100,000. We blamed
lock contention and a shared context, and removing those gained little. `GODEBUG=gctrace=1` showed the cause:

- In a collection every goroutine that allocates is made to help with it. With a thousand callers that is all of them, so the process
  in effect stops until the marking is done, and marking includes every goroutine's stack.
- An open loop starts a goroutine for each call that falls due meanwhile. Successive collections took 7, 29, 74 and 192 ms, as the stacks grew from 2 to 195 MB.

So `muster bench` uses a bounded pool of callers, as an application should (cfb51f5; before it, da19f59 and 81c2336 had a pool that grew).
It is still an open loop: a call that finds no caller waits, and is timed from when it was due. It also holds 256 MiB of untouched heap, since
with a 10 MB heap it collected eight times a second. Both are flags. **A program that starts a goroutine for every request, without bound,
will not reach these figures**: with the growing pool and no ballast, the runs at 200,000 on one group all failed calls.

The same overload exposed a second loop. Replies lay unread, so every group looked late, and TLS handshakes with followers took 25% of the CPU.
The watchdog now counts its own rounds instead of time, and each round queues behind the readers (da19f59).

## How much to queue

| one group, offered 400,000/s (*busy*, one run of 3 s) | answered in each second |
|---|---|
| at most 32,768 calls in progress | 150,000 to 168,000 |
| at most 4,096 | 253,000 to 281,000; but at 200,000/s every short stall failed some calls |

A failover needs a deep queue, and an overload a short one. So the bound drops to an eighth once a queue has stood for half a second
while being served (0c7e3f9). Offered 400,000 a second by 16,384 callers, it answered 219,000, 234,000 and 231,000. Back at 200,000 it failed
866, 2,387 and 298 more calls in the next 4 s, and did not hold 15 ms within them. With 131,072 callers the generator itself used up
the four cores, and only 83,000 were answered (*busy*).

Calls were first weighed by their bytes too. Sixteen writers of 1 MiB would then have counted as an overload, so that went: the client's copy
of a command is about the size of what its caller already holds.
