# A move brings back a key that is past its date

**Found by** an independent tester (a model).

**How it showed.** 400,000 keys had one date. While their timers were overdue, a key was read as absent, and then moved. The target returned it for up to eight seconds, and a `PERSIST` there kept it for good. `DBSIZE` gave 491,922 with every key gone.

**Cause.** [Such keys are hidden](after-an-outage-keys-are-read-past-their-pxat.md) by a date that only their group keeps. A parcel, a backup, a salvage and `DBSIZE` looked only at the TTL.

**Fix.** All of them now judge as a read does. Packing expires such a key in the source, and an export leaves it out. What else looks at the TTL alone is about reservations, which have no timers, or about firing timers.

**Cost.** While timers are overdue, the start of a backup looks at each of them. `status` and the metrics must stay cheap, so they count such keys until their timers have fired.

**What was undone.** `DBSIZE` looked at each overdue timer too. One connection's flood of it then stalled a leader for 33 s, in `hostile.TestAttacksThatOnceDeposedALeader`. That is worse than a count that lags.
A cached count would not do, since each timer that fires changes it.

**The count that replaced it.** A census has each such session in one of two heaps: by its date until that is seen to have passed, and then by its TTL. The count leaves out the second heap, less those whose TTL has passed too.
Each entry moves 2,048 across, and each date as many again. Until none is due, `DBSIZE` waits: 0.9 s for 400,000 keys on real processes. It gets an error if it was in flight already, or its connection is unordered. That costs 24 bytes for each key that has a date.

| option | why not |
|---|---|
| wait until the overdue timers have fired | that takes ten times as long, and never ends beside more repeating timers than a group can fire |
| a tree that counts the dates up to some time | it cannot tell how many of those have also passed their TTL, which most have |

**Tests.** `session.TestASessionPastItsDateIsNotCopiedOrMoved`, `session.TestASessionPastItsDateIsNotCounted`, `session.TestACountAgreesWithReadingEachKey`.
