# A second process on a slow disk ends every leader

**Open.** It is [a known issue](../../docs/known-issues.md#a-second-process-on-a-slow-disk-can-stop-a-group-of-three-voters).

**Found by** seed 960001914 of `TestRandomSearches`, at `3beb3fe1`. A model diagnosed it. It has not been tried on real processes.

**How it showed.** Slots 1 and 4 had each other's disks, so the group needed slot 0. Three processes ran in that slot's directory, where a sync took 1.46 s. In 26 minutes the group founded over twenty eras, and never came to rest.

**Cause.** A voter writes its seals and its manifest on its loop, so on such a disk it is silent for seconds. Nobody allows for that silence, and the group has no other voter for its quorum. That starts two cycles.

1. **Each leader deposes itself.** The second process has the voter's seal, since they share a directory. So the leader challenges the voter, and asks for a new seal. `answerChallenge` blocks while it writes that, and the leader loses its quorum. Only that leader remembers having asked (`ResealedLately`), so the next asks again.
2. **Each roll call replaces the last.** A founder answers surveys as busy while it installs its snapshot. It then blocks in `markSeated`, for about 3 s. The refused processes of the other two slots survey meanwhile, and wait only 1 or 2 s, since `Survey.Over` allows for a slow disk only if a whole slot is silent. The second process has answered for slot 0, so the verdict counts three slots as lost. The roll call makes that process the founder, and fences the first. In the seed, a round of this takes about 33 s.

[Seed 740008152](../runs/the-last-checks-of-level-6.md) had the same symptoms, and probably this cause. The script that failed to reproduce it was satisfied once a leader had been elected.
A first script here guessed that the log was slow to read. With 7.3 s for each reading, and up to three more processes, every run came to rest.

**Not a regression.** The seed fails at the parent of `0aaa616b` too, at the same instant, and after the same 2,475,464 steps.

**Fixes that were weighed.** None was kept, since no tester had time for a change of the protocol.

| option | |
|---|---|
| Ask for no new seal | Tried only to confirm the first cycle: a leader then lasts in the test. But the new seal is what makes a copy's disk superseded |
| Write seals and manifests off the loop, as the log is written | Not built, and the one to try, since both cycles need the silence |
| Have a survey wait for a seated voter's slow disk, though another process has answered for its slot | Not built. It would end only the second cycle, and could delay a restart in which that voter has died |

**Test.** `sim.TestOpenBugASecondProcessOnTheSlowDiskOfAThirdVoterEndsEveryLeader`. It also shows that the group comes to rest, with its saved write, once the second process is stopped.
On five seeds of five, no leader of its script lasted a minute in ten minutes, and one did once the disk was mended. Without the second process, a lasting leader was elected within 41 s.
