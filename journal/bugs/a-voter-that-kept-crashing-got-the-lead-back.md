# A voter that kept crashing got the lead back

**Found by** a reviewer (a model), by reading.

**How it showed.** In the simulator, a preferred voter that was killed every 21 s was leading each time, so each crash cost a failover.

**Cause.** [A voter's lapses](leadership-moves-for-nothing.md) were counted for its incarnation, which a restart ends. And only silence counted, not a closed link.

**Fix.** Each member counts a slot's incarnations that were lost while they led. From the third within an hour, that slot must be well for a minute, and then for four and sixteen. A leader that shuts down hands over first, so it is not counted.

**Cost.** After three crashes the leaders are unevenly spread for a minute, even if the slot has moved to a sound host. Such a voter can still win an election.

**Test.** `TestLeadershipStaysAwayFromAVoterThatKeepsCrashing`.
