# A move brings back a key that is past its date

**Found by** an independent tester (a model).

**How it showed.** 400,000 keys had one date. While their timers were overdue, a key was read as absent, and then moved. The target returned it for up to eight seconds, and a `PERSIST` there kept it for good. `DBSIZE` gave 491,922 with every key gone.

**Cause.** [Such keys are hidden](after-an-outage-keys-are-read-past-their-pxat.md) by a date that only their group keeps. A parcel, a backup, a salvage and `DBSIZE` looked only at the TTL.

**Fix.** All but `DBSIZE` judge as a read does. Packing expires such a key in the source, and an export leaves it out. What else looks at the TTL alone is about reservations, which have no timers, or about firing timers.

**Cost.** While timers are overdue, the start of a backup looks at each of them. `status` and the metrics must stay cheap, so they count such keys until their timers have fired.

**What was undone.** `DBSIZE` looked at each overdue timer too. One connection's flood of it then stalled a leader for 33 s, in `hostile.TestAttacksThatOnceDeposedALeader`. That is worse than a count that lags.
A cached count would not do, since each timer that fires changes it. An exact one must be kept up as records change and as either clock moves, like `deadlines.passed`. That has not been tried.

**Tests.** `session.TestASessionPastItsDateIsNotCopiedOrMoved`, and for what is left `session.TestOpenBugASessionPastItsDateIsCounted`.
