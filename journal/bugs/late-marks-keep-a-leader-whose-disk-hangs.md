# After late marks, a leader that could commit nothing kept its term for minutes

**How it showed.** Seed 89200661 of `TestRandomWithTightLimits`, at `b96d5b2`, did not recover. Two voters had restarted, the holders of marks were away for six seconds, and the disk of the leader hung.
The leader could admit nobody, and while it led there could be no roll call. It stepped down after 100 seconds, where that run's timers allowed two. Nothing was lost.

**Found by** the simulator's random runs.

**Cause.** A leader allows a slow quorum fifteen times as long as its last entry took to commit. That was measured when the entry was applied, so it included the wait for the entry's mark.

**Fix.** That allowance now comes from the commit index alone. A round's own timeout still allows for the mark, since its client waits for that too.

**What failed.** The first attempt timed each entry when Raft handed it over as committed. Raft hands over only so many bytes until some are applied, so entries behind a held one still looked slow, and the seed still failed.

**Cost.** None is known.

**Test.** `sim.TestLateMarksDoNotKeepALeaderThatCanCommitNothing` fails without the fix.

**A tester** saw the test fail without the fix, and ran real voters with hung and slow disks and blocked marks. Every group came back, and no answer was wrong.
