# A write that waited for its mark stopped a whole group

**Found by** a second reader, who was trying to break someone else's fix.

A second reader found these in [the fix that made writes wait](a-rollback-over-the-last-second-went-unnoticed.md). None lost a write.

| how it showed | cause | fix | test |
|---|---|---|---|
| With both neighbours down, reads stopped for good | They waited behind the write, and leadership went round the voters | Once its marks are late, a leader refuses writes and answers reads from what it has applied. It passes leadership on only if a follower can reach the holders | `TestReadsGoOnPastAHeldWriteWhileNoVoterCanReachTheHolders` |
| If the preferred voter could reach no holder, the group stopped for six seconds again and again | Its successor gave leadership back | It declines until it reaches them | `TestAVoterThatCannotReachTheHoldersIsNotGivenLeadershipBack` |
| `unmarked_writes = "allow"` did not free the group | It needed a restart, and a restarted voter is not seated behind a held write | Voters follow that setting as they run | `TestAllowingUnmarkedWritesFreesAHeldWriteWithNoRestart` |
| No handoff ended, and a new leader never became ready and served no reads | Entries apply in order | While marks are late, a new leader or a change of the roster has the held entries applied. Their clients get `UNKNOWN`, and reads that could show them are refused | `TestVotersRestartAndReadsGoOnWhileWritesWaitForTheirMarks` |
| No voter was ready | Readiness waited for the held write to be applied | It needs only that the unapplied entries change no seat | `TestVotersAreReadyBehindAHeldWriteAndItsLeaderCanStillStop` |
| Reads paused for ten seconds | Writes were taken for that long, and reads waited behind them | Writes are refused after about two | `TestReadsPauseOnlyUntilTheHeldWritesHaveTimedOut` |
| During `rotate hints`, a leader and a holder that had different keys did not hear each other. This was found by reading, and on one machine it caused no visible pause | Marks knew only one key | They travel with both, for as long as alias tokens do | `TestPayloadsAreCarriedWhileTheHostsChangeTheirKey` |

**Why those reads are safe.** A leader that has applied an entry of its term holds only entries of that term. Only it can clear them, so no client has seen them, and a quorum still confirms each read.

`TestAllowingUnmarkedWritesFreesAHeldWriteWithNoRestart` fails if the voters keep the setting with which they started.

A third reader looked for a stale read, and found none. `TestANewLeaderReadsPastNoWriteThatItsPredecessorAcknowledged` and `TestADeposedLeaderReadsPastNoHeldWrite` change the leader on either side of such a read.
None of the 200 usual random runs read past a held write, so `TestRandomFaultsWhileReadsPassAHeldWrite` keeps the holders away for long enough. Sixty seeds of a longer version confirmed 3,726 such rounds, and broke no check.
Leadership also found the only voter that could reach the holders. Moves, a client's position, a real older build and the two keys were checked only by reading.

The first rule for readiness let a voter be ready in a new era whose first entry was still held, which a random run found. It must now have applied an entry of the present term (`TestNoVoterIsReadyInAnEraThatHasAppliedNothing`).

A second reader tried to break the rule that passes held writes, and found no stale read, no unmarked write shown and no second voter. Only [forged messages](a-forged-message-switched-the-wait-for-marks-off.md) broke it.
`TestRandomHandoffsPastHeldWrites` keeps the holders away while voters are restarted, copied and replaced. Three of 5,500 fresh seeds failed: two on [a check that was too strict](../changed-tests/a-refusal-that-crosses-an-order-for-the-same-directory.md), and one on [a needless promise](a-refused-copy-promises-an-overtaken-roll-call.md).
`TestNoReadOutsideAFootprintChangesItsAnswer` compares reads before and after random entries, and two scenarios pass a move's freeze and its install. That 6876a3c ignores the new field was checked only by reading.
Four things do come from passed entries: routing hints, a notice that expiry events are waiting, the guess ahead of `ALIAS.GET`, and an operator's question about hash slots. None of them is a client's answer about a session.
Another reader rolled back a freeze, an install and a drop that an operator and the routing map had seen. That found [one bug, in a recovery's plan](a-recovery-counts-on-an-unmarked-install.md), which is fixed.
The other three were checked by reading. A `MOVED` leads to a group that judges the hash slot again, the notice carries no event and the read that follows it is judged like any other, and a guess is checked by the client's second step.

**Cost.** While marks are late, each follower asks the holders once a second, and greetings have two new fields, of which one can take 6 KB. Appends and heartbeats may say that less is marked than is committed, in a field that older builds ignore.
A holder's sync that takes over a second can make writes get `TRYAGAIN`. For three minutes after `rotate hints` marks are sent twice, and the old key still carries them.

**What is left (open).** A new leader answers no read that could show an inherited write. Its predecessor may have had the receipts and acknowledged the write just before it went, or may never have had them. The new leader sees the same in both runs.
Hiding the write is a stale read in the first, and showing it lets a rollback take back what a client has seen in the second. So no fix exists for the sessions that the write touches.

The refusal is wider than that argument needs. It covers listings, counts, keys that share a hash with a touched one, and look-ups by alias in its hash slot. It begins also when the same leader applies the write for the sake of a handoff, or of an operator's `move` or `recover`. And it covers all reads if the write is a step of a move, or if no voter remembers
its keys, as after a restart of the whole group. A backup fails while any write waits. `TestOpenBugANewLeaderAnswersNoReadOfASessionWhoseWriteWaitsForItsMark` shows the refusal.
