# What a store does past its capacity
<!-- topic: overload and abuse -->

## The problem
Offered 850,000 commands a second at full size, one machine [answered 614,000 to 684,000](runs/the-second-redesigns-beside-edbca18c.md#the-carrier), and did not recover. `peak` at 400,000 failed 2% of its calls with 24 cores idle.
And one overloaded group [failed creates in all](runs/the-carrier-on-separate-machines.md#the-bottlenecks-in-order).

A temporary build counted each stage in the leaders, the witnesses and the client, twice a second.

## Calls that begin too late
A program that has fallen behind makes each call just before its deadline. The group then works at full speed, and every answer is too late. Our generator is such a program once it is 5 s behind.

These are single runs of two groups on five crowded cores, offered 130,000 a second with a deadline of 1 s.

| | performed a second | answered in time | refused as late | goroutines started a second |
|---|--:|--:|--:|--:|
| before | 69,000 | 43,000 | 18,000 | 50,000 |
| the client's rule | 70,000 | 71,000 | 6 | 500 |

- **The client's rule** (`client/timeleft.go`). Once an answer has come too late, a busy connection fails any new call that has less time left than answers take. Without the first condition, a distant client with tight deadlines would lose calls that succeed today.
- **A call that is given up needs no goroutine.** With the growth of its stack, that cost more than a call that is served. This was not timed apart from the rule.
- **The generator hid the deadline.** Its contexts ended up to a tenth late, which is now a hundredth.
- **A generator that is itself out of processor time still got nothing,** at 250,000: making a value only to have it refused took all that it had. It now counts an operation as failed once a tenth of its time is left, and not none.
  That raises the goodput that it reports for any store that is 5 s behind, and is no gain of the store's. The table was made without it.

## Reservations
A create reserves three aliases, mostly in other groups, and an overloaded group refused those first. So with one group of eight overloaded, a third of the others' creates failed.

| option | why, or why not |
|---|---|
| voters rank every reservation as `existing` | In a storm of new sessions, three of four commands would then compete with the sessions that exist. |
| fail a create at once if its own group's queue is long, before it reserves | It was built, and saves wasted reservations. But the client promises to wait, and a reservation is cheap. |
| **the client claims `existing` for a reservation, unless the session's own group is refusing calls** | Only that group decides whether there is room for a new session. The claim is sent only to a group that has lately refused something (`client/begun.go`). |
