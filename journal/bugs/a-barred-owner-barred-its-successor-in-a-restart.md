# A barred owner barred its successor while a group restarted

**Found by** a tester's recorder (a model's), in [one storm of resizes and faults](../runs/alarms-of-the-last-storms.md).

**How it showed.** A barred owner called `FenceOwner` on its successor, which then got `FENCED`. It shows at will on real voters: kill a group, start only its former leader, make the call, and start the others.
The call then returned nil. With no restart it got `ErrFenced`.

**Cause.** The Go client adds `BY` only at feature level 8, and asked for that with `CLIENT LEVEL`. Any voter answers from its own store. One that had loaded nothing said 1, and the fence went to the next leader without its sender's name.
A voter that lags, or is replaying a log from before `upgrade --finish`, says 7 in the same way.

**The same mistake elsewhere.** All that a client takes from such a local answer was read again.

| who | asks for | a stale answer |
|---|---|---|
| the Nudsf gateway | the level | stored a subscription that would not linger, and so could miss its last notices. Fixed |
| `recover`'s repair of addresses | the level | dropped a session's address, where it could have given it the new pool's. Fixed |
| the proxy | the level | cost it linked writes for ten seconds. Fixed |
| the Go client | `ALIAS.RECOVERED` | cannot come: only a leader answers, and the client asks after a read |
| the Go client | `CLIENT LOGTIME` | is [allowed for](a-stale-log-time-misjudges-a-writes-age.md), except [when a write follows its hash slot](a-lagging-voter-hides-a-pause-from-a-moved-write.md) |
| the Go client | `CLIENT IDWINDOW`, `DEADLINE`, `POSITIONS` | cannot come: each is about the voter that gives it |
| the operator's commands | each voter's status | is not from the store: they take the level from the roster, and from what each build offers |

**Fix.** A level only rises, so an answer that is high enough is true from any voter. The client believes a lower one only from a connection that has just served it a read, which only an up-to-date leader does.
`Raw.HasLevel` replaces `Raw.FeatureLevel`, which was never released, so that no caller sees a bare number. A voter that has loaded nothing now answers `CLUSTERDOWN`. Either half alone ends the case above.

**Not chosen.** To answer only as a leader is not enough, since a new leader may be replaying and an old one may be deposed. It would also refuse programs that ask a follower.
To send `BY` always would raise a group to level 8, and so close the way back from an upgrade.

**Cost.** None at level 8. At level 7 a fence takes one more round in each group, and so does the write of a Nudsf subscription with an expiry.

**Tests.** `TestABarredOwnerCannotBarItsSuccessorThroughALaggingVoter` and `TestALaggingVoterDoesNotHideItsGroupsLevel` in `client`, and `frontend.TestAVoterThatHasLoadedNothingTellsNoLevel`.
