# A repeat that arrives after its ID is forgotten
<!-- topic: sessions and commands -->

**The voter, and not the sender, decides that a repeat is too old. And a leader's stall does not count as log time.**

## The problem

A group remembers a write's reply for [a window](id-window.md) of log time. A repeat that is proposed later is applied again. The Go client stops repeating in time, but two ways were left for a punctual repeat to be late.

- **The sender, or a relay, holds it.** A process can freeze between looking at its clock and writing. [The proxy's audit](proxy.md#an-audit) left this as a stated limit.
- **The group holds it.** Nobody had thought of this. If a leader freezes together with its followers, as on one paused machine, it still leads when they wake. Its log time then jumped by the whole freeze,
  and it read the waiting repeat afterwards. With a window of 30 s, five voters stopped for 40 s, and `ONCE a INCR n` sent again half a second into that, `n` became 2. This needs no fault in the client.

## The options

Only the chosen ones were built.

| for a sender that holds it | |
|---|---|
| the voter closes a connection that has been silent | Bytes that trickle in keep it open, and idle connections would need heartbeats |
| every connection has a short life, as [a splice](unreachable-leader.md#the-trap) has | Each client would make a handshake with each group every few seconds |
| a deadline in every command | It lengthens every command, and changes the syntax of all of them |
| **a deadline for the connection, on the voter's clock** | Chosen. `CLIENT DEADLINE` goes ahead of the calls in the same write, so it costs no round trip |

The client learns the voter's clock when it connects, and from each such reply. A late reply only makes its estimate too early, which costs a `TRYAGAIN`. The deadline is the end of the call's last attempt,
so by default a busy connection sends one about every 94 s, and one more when an old call needs an earlier one. The leader checks it against the same reading of its clock from which the round takes its log time. None of this was timed.

For a group that holds it, the deadline would protect only the clients that send one. So between two of a leader's turns log time advances by at most three seconds, which is inside the five that a reply is kept beyond its window.
A raised `suspect_after_ms` raises that in proportion. Sessions expire later by the rest of the stall, as they do after any other outage.

## What remains

A client whose monotonic clock stops, as in a suspended machine, does not know that its call is old, and may repeat it under a new deadline. To cure that, a call would have to carry a log time from before its first attempt,
which a move would have to translate. A voter of an earlier build takes no deadline.

The tests are `client.TestARepeatThatIsHeldUpUntilItsIDIsForgottenIsRefused` and `sim.TestARepeatThatWaitedForAFrozenGroupTakesEffectOnce`. Both failed before.
