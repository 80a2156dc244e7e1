# A lagging voter can hide a client's pause from a write that has moved (open)

**Found by** a developer (a model), by reading, in the search for [other stale answers](a-barred-owner-barred-its-successor-in-a-restart.md). No run has shown it.

**Cause.** If all of a client's clocks stop, [only log time shows how old a write in doubt is](suspended-client-writes-twice.md). Within one group a stale `CLIENT LOGTIME` does no harm, since the voter that gave it cannot apply the repeat, and the leader is asked too.
But once the hash slot has moved, `takeOverAging` asks the former group once, and believes any voter. One that has been cut off since the pause began shows no gain. The repeat then goes to a group that may have forgotten its ID.

**Why it is open.** The question could follow a read on the same connection, as that for the feature level now does. But the former group may own nothing to read, or have no leader, which is the usual reason for the doubt.
Every such write would then end in `ErrUnknown`, with no pause at all. That was not built or measured. To refuse an answer that seems too early would do the same, since log time stands still in an outage.

**Test.** `client.TestOpenBugAMovedWriteBelievesAVoterThatHasServedNothing` shows that the answer alone lets the repeat go.
