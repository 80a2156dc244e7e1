# A slow follower is sent hundreds of small entries, one for each sync, in place of a small snapshot

**How it showed.** Seed 93111117 of `TestRandomWithTightLimits` failed at `34be90c`, and in the same way at `b96d5b2`. One follower, whose syncs took 437 ms, was still 194 entries behind and not ready after nine minutes. The other four served throughout, and nothing was lost.

**Found by** the simulator's random runs.

**Cause.** That run has a window of one byte, so the follower got one entry for each sync, about two a second. The clients had left it 820 entries behind. While it advanced, the leader added one record of progress a second, which halved its gain.

A follower that trails by minutes is meant to get a snapshot. But the leader compared only bytes, and kept the entries until they were twice a snapshot's size. They were 160 KB at most, and the sessions were 1.6 MB.

**Fix.** `flow.Retention` also counts syncs. It drops entries that are minutes old if a snapshot is at most 4 MiB, and they would take the follower more than a hundred syncs. Storing a snapshot takes only a few. As before, it keeps them while a snapshot is being installed.

**Cost.** None at the limits that `muster` runs with, where the bug cannot show either. Their window is 8 MiB, so a hundred syncs are 800 MiB, and so many entries were already dropped in favour of a small snapshot. Only the simulator sets a smaller window.

**Not done.** Recording a slow follower's progress less often would also have helped. But those records are evidence against a rollback, so they stay as they are.

**Test.** `sim.TestAFollowerIsSentASmallSnapshotInPlaceOfHundredsOfSyncs`, which catches the mutant "a follower that trails by hundreds of syncs gets no snapshot".

**A second reader** saw the test fail without the fix, and pass on 40 more seeds. The claim about the shipped limits holds: the new rule needs over 800 MiB of entries beside a snapshot of at most 4 MiB, and the old one dropped them beyond 8 MiB.
