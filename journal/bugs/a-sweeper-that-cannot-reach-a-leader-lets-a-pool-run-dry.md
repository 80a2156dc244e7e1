# A sweeper that could not reach a leader let a pool run dry

**Found by** an independent tester (a model).

**How it showed.** Both groups served, but 90 s after all its sessions had ended a pool had no free value. In one case the path between the two leaders' hosts was broken.
In the other, a program had leaked connections until the voters of a fleet with no password were at `--max-clients`.

**Cause.** The sweeper dialled only the leader itself. And where no password is needed it was the user `default`, whose newest connection a full voter refused before reading anything from it.

**Fix.** If a leader does not answer, the sweeper goes through one of its followers with `CLIENT SPLICE`, and tries the leader again after a minute.
A voter that needs no password, and has no room for the default user, now waits for a newcomer's first command, for the same second as any full voter. So it can be `AUTH`. A sweeper that is refused dials again, and logs in under its own name.

**Not chosen.** The sweeper could always log in. But it would then send its password in the clear in every fleet that has no TLS.

**Cost.** Each new connection of a sweeper takes one more round trip, and a group that is down costs a sweep up to two more seconds. A connection that a full voter refuses hears so at its first command, or after a second.

**Tests.** `sweeper.TestASweeperReachesALeaderThroughItsFollower`, `sweeper.TestASweeperLogsInOnlyIfTheDefaultUserHasFilledAnOpenVoter`, `frontend.TestANamedUserGetsIntoAnOpenVoterThatTheDefaultUserHasFilled`.
