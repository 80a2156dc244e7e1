# A fenced owner that named nobody overwrote its heir

**Found by** an independent tester (a model).

**How it showed.** In a new fleet, smf-a was fenced and smf-b saved a value. smf-a read the session, and its update with the new fence replaced that value.

**Cause.** Only [`IFOWNER`](a-fenced-owner-overwrites-its-heir.md) tells the two apart, and nothing demanded it.

**Fix.** From feature level 8, a session that leaves a fenced owner gets a mark, whether `OWNER.FENCE` or a handover takes it. It then refuses every write without `IFOWNER`, except a handover and the repair of aliases.
The mark is a label, so snapshots, parcels and backups carry it with no new item. A parcel or a backup that has one needs level 8.

| option | why not |
|---|---|
| clear the mark at the next handover | the fenced owner may still be running then, and could clear it by a handover of its own |
| keep the former owner's name, and refuse only while its fence holds | a session can pass through any number of fenced owners, and a program without `IFOWNER` would fail only at times |
| refuse all unnamed writes while any fence covers the key | it needs no stored mark, but one failed instance would stop the sessions of all the others |
| demand `IFOWNER` of handovers too | the manual and the Go client leave it out of a handover to oneself, so every such take-over would fail |

**Cost.** Five bytes for each such session. An heir that names no owner gets `FENCED`, and so does Go's `As("")`: the example's timers now write for the owner in the event.
A fenced owner that names nobody can still hand a session to a third owner, since that looks just like the third's own take-over.
No stored state can tell them apart. The two send the same bytes to the same store, perhaps over one connection of a proxy, and release 7 documents the second as right.
A new word by which a take-over names its sender could be demanded. But then every program of release 7 that does name itself would fail in its second failover, for the sake of those that do not. That was not built.

**Tests.** `session.TestASessionFromAFencedOwnerTakesOnlyNamedWrites`, `session.TestASessionFromAFencedOwnerStaysSoInAMoveOrARestore`, `sim.TestAFencedOwnerCannotWriteWithItsHeirsFence`.

## What is left, and its proof

A store's answer depends only on its state and on the command. Users do not help, since the instances of one function share one, and neither do connections, since they may share a proxy.
So wherever a fenced owner and a healthy program send the same command in the same state, both are refused or neither is. In each case that is left, release 7 documents the healthy one as right.

| the fenced owner | the healthy program that sends the same bytes |
|---|---|
| hands its heir's session to a third owner, with no `IFOWNER` | that third owner, taking the session for itself |
| sends `OWNER.FENCE` for its heir, with no `BY` | an operator's tool. Release 7 has no `BY` |
| writes a session that left it before the fence, with no `IFOWNER` | that session's owner, if it uses only the basic commands. It need not know that anybody has been fenced |

[The rule that refuses both](../patches/every-write-is-named-beside-a-fence.diff) was built: while a fence covers a key, every write to an owner's session there, and every further fence, must name its sender. All three symptoms went.
But a handover to oneself then got `FENCED`, in the Go client too, and so would a second failover by any program of release 7. One fence with no prefix would also stop every other program that names nobody. So it was not kept.
A program that does name itself is safe already, and one that does not cannot be made so without refusing its healthy twin.

## A second reading

**The proof stands,** so this is now [a limit](../../docs/limits.md#a-barred-owner-that-gives-no-name), shown by `session.TestAFencedOwnerThatGivesNoNamePassesForAnother`. Three narrower refusals were tried on paper.

| refuse | its healthy twin |
|---|---|
| a nameless handover, only of a session that has the mark | the third owner, taking for itself a session that has been through one failover |
| a nameless fence, only of the heir of a fence that still holds | the next heir, in a second failover. It is among the heirs that it names, as the manual says, and the bytes do not show that |
| nameless writes after any handover | an owner that uses only the basic commands, in a fleet where nobody is ever fenced |

Level 8 already makes heirs name themselves, but the manual always asked that of them. Each refusal here would fail a program that follows the manual, in a failover, to protect one that does not. Users would not gain.
