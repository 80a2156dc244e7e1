# A hang-up during a take-over stopped the proxy, and cost a consumer its events

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program sent `OWNER.FENCE` and hung up. Another read and acknowledged handovers through the same proxy, and missed 7,290 of 24,000. An unrelated `GET` took 20 s.

**Cause.** The waits formed a circle. `EVENTS.READ` waited for every departed write that reaches the whole fleet, and a take-over goes at the pace of its consumers. It ended when the consumer counted as stopped.

**Fix.** A consumer's read waits only for departed writes that subscribe or unsubscribe, which a survey now notes separately. Acknowledgements already waited for no write.
The tester's consumer now misses none, and the `GET` takes 0.9 s, which is the take-over's own time.

**Cost.** A survey no longer stops at the first write that goes everywhere.

**A consumer that wrote before it acknowledged** still closed the circle: it missed 7,355 of 24,000 handovers, and a `GET` took 20 s.
The second fix lets a command pass once the owner is shut out, if a read shows that it owns none of the command's keys (`bequests.go`). The rest of the fence cannot touch those, so nobody can tell the two orders apart.

**Still open.** The circle closes if the consumer reads a session of the old owner's or uses an alias, or if a second fence, a take-over or a subscription has been hung up on.

## One rule, which was undone

**Three promises conflict.** A hung-up fence comes before later commands, a working consumer misses nothing, and a group's events are bounded.
Let the handovers' events exceed the bound, and let the consumer list the old owner's sessions before each acknowledgement. The listing needs the last handover, which needs room, which needs the acknowledgement. The proxy cannot tell that consumer's commands from others.
Events that are lost cannot be brought back. The fence was never answered, and so no program knows that it has ended. So the order was made to give way.

**The rule.** A second after a departed fence had shut its owner out and paused for its consumers, the writes that go everywhere held up only each other, until it ended ([the patch](../patches/stepping-aside-for-a-take-overs-consumers.diff)).
The wrong guess was that this could replace no confirmed write, since those writes change no value. [It did](a-hung-up-take-over-undid-a-later-write.md).
On real processes, with two fences and a subscription hung up on, a consumer read the old owner's sessions and reserved aliases. It had missed 12,893 of 24,000 events, with a stall of 20 s. With the rule it missed none, and its longest wait was 1.5 s.

| option | |
|---|---|
| Refuse the waiting commands | A consumer that repeats them still misses events, and other programs' writes fail |
| Hand over a command's own keys first | A listing has no keys, and a second fence makes the heir uncertain |
| Let the fence go on in the background | Its later steps would undo a confirmed unfence |
| Stop pacing after a hang-up | It costs every consumer events, and not only one that uses this proxy |

**No rule can open every circle.** One closes if the consumer must follow a write that itself must follow the fence: one that was pipelined behind it, or its own fence or subscription.
Take `OWNER.FENCE` and `SET a 0` on one connection, and then the consumer's `SET a 1`. If that goes first, a confirmed write is replaced. If `SET a 0` passes the fence, one connection's order is broken, for a program that may still read its replies.
An error for `SET a 1` only makes the consumer wait or repeat. So it waits, and the loss is counted.

## A group that is down

That is no circle, and loses nothing, but it held up the whole proxy for `--timeout`. To step aside for it would let a fenced owner's writes pass in the very group that has yet to hear of the fence.

**Fix.** The Go client tells the proxy of the hash slots in which a fence or a subscription, or the lifting of one, has ended. A command in those passes it (`tours.go`).
That alone would not help with a library, whose repeat waits behind the first and has ended nowhere. So a write that is just like one that has ended in a hash slot counts as ended there too.
On real processes one of two groups was frozen, and a program hung up on the same fence every 2 s. The longest read in the other group took 0.5 s, where it had taken 30 s, and each saw the heir.

**What is left.** A command that has passed may be followed by that write again, from a repeat or after a move. That must change nothing.
It would for `SESSION.TAKEOVER`, which would take a session that the old owner has made since, and for a fence that expires meanwhile. So those report no progress.
A different fence that waits behind the first has ended nowhere either. To start it in each group where the first has ended would need the first never to return there, and a move can make it return.
Listings, and consumers' reads behind a subscription, name no hash slot, and wait as before.

**Tests.** `proxy.TestACommandPassesAHungUpTakeOverThatCannotTouchItsKeys` and the others in its file, `proxy.TestAHungUpFenceHoldsUpOnlyTheHashSlotsWhereItHasNotEnded`, and `proxy.TestAConsumerDoesNotWaitForATakeOverWhoseProgramHasHungUp`.

## A last look

Each remaining trigger was read again for a rule that is plainly safe, and none was built.

| to let a command pass | why that is not plainly safe |
|---|---|
| if the fence's `TTL` is short | The old owner can gain the key again once the fence has expired, while the handovers go on |
| if it names a session that the old owner still has | It would see, or be judged by, an owner that the earlier fence replaces |
| if it reserves or looks up an alias | It also reaches the alias's holder, which can change between a look and the command |
| behind a second fence or a take-over | Their owners are not shut out yet, and can gain its keys |
| behind a subscription | Its event would come before that subscription, whose consumer would miss it |
