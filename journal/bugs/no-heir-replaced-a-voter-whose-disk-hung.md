# No heir replaced a voter whose disk hung

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** Two voters' disks hung. After ten times `heal_after_seconds` no heir had started, and one more dead host stopped the group.

**Cause.** Such a voter answers heartbeats, so the heir's host took it for sound. It answered challenges too, so an empty process would have been refused.

**Fix.** The heir's host counts a seated follower that is `waiting` as silent. A voter whose write has hung answers no challenge. That needs no new model, since a challenge may always go unanswered, and the handoff is committed as any other.

**Cost.** An empty process that is left running beside a voter takes its slot once that voter's disk has hung for about ten seconds. A copy of its disk could already.

**Test.** `TestAVoterWhoseDiskHangsCountsAsSilent` and `TestAnEmptyProcessTakesTheSlotOfAVoterWhoseDiskHangs`.
