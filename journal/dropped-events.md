# Dropped events are shown, and their buffer has a setting
<!-- topic: monitoring -->

## The problem
A consumer that was away missed 9,810 events. It was told, but `status` passed, nothing was logged and no metric counted them. The buffer was a constant, of about 14 s of a carrier's writes.

## What is reported
A consumer's `missed` is replicated, so any leader can report it, and the check `events` rests on it. But it ends with the next acknowledgement, which a scrape may not precede.
So a leader also counts what it drops, for the log and a counter, and the alert uses both. A follower counts nothing, since it would count again whenever it replays its log.

## How replicas agree on the size

| option | judgement |
|---|---|
| each voter reads its own setting | Replicas would drop different events during a rolling restart |
| an operator's order, kept in the snapshot | Needs a new snapshot field, a command, and a rule for each founding and restore |
| **the leader states it in each entry** | Chosen. The window for IDs already travels so, and its op has a field to spare: an entry grows by at most two bytes |

It is stated only at feature level 7, since `edbca18c` would ignore it. A founding is no entry, and a store that was loaded does not know the last one's terms. So at that level a founding drops nothing, and the next event does.

## Memory
Use beyond the default 32 MiB counts toward `max_store_mib`, so every formula for memory, disks and moves still holds. A term of its own would have had to enter each of them.
The cost is that a stopped consumer can then bring `OOM` nearer. So the excess may be at most half of the store.

**Not done.** The 64 MiB for consumers of expiries has no setting. A move into a group with a smaller buffer drops events, as any write there would.

**Tests.** `TestEventsAreDroppedByTheBufferOfTheLeaderThatLoggedThem`, `TestALargerEventBufferCountsTowardTheStoreAndOutlastsAFounding` and `TestDroppedEventsRaiseATicketAndFailACheck`.
