# Voters that shared a cgroup were killed before anyone got `OOM`

**Found by** an independent reader of the documents (a model).

**How it showed.** Five voters ran in one cgroup of 2 GiB, and a client set values of 100 kB. The kernel killed three of them.

**Cause.** Each voter took the whole limit for its own, and watched only its own process.

**Fix.** A voter also watches the anonymous memory of its cgroup, if that has a limit, and refuses writes that could add to it from 85%. The same run then ended in `OOM` with all five serving, twice.

**Rejected.** Dividing the limit by the number of voters would leave ten of them in 2 GiB a store of 19 MiB each, so an upgrade would close fleets that fit well. Watching the cgroups further up would refuse writes for a node's other tenants.

**Followers** were still killed after that, since only a leader refuses writes: eight shared 1 GiB, and their two leaders were outside it.
From level 8 such a voter tells the other four once a second, and a leader then answers `OOM` as if it were short itself. That script then got `OOM` after 1,915 values, with none killed.
The notice lapses after 3 s. Announcing a lower store limit would have needed no new field, but that lasts while its voter is down, so a death would have kept the group full.
A voter that is short by its own use, as while it receives a snapshot, tells nobody: [slow followers must get no write refused](slow-followers-got-every-write-refused.md).

**Cost.** Under a limit, one read of `memory.stat` in the background at most every 100 ms. Another program in any voter's cgroup can now cause `OOM`.

The error at first advised raising `max_store_mib`, which cannot help there. It now names the shortage.

**Test.** `TestAVoterShortOfMemoryDoesNotAdviseALargerStore`, `TestMemoryIsShortWhileOtherProcessesFillTheCgroup`, `sim.TestALeaderKnowsOfAFollowersFullCgroupOnlyWhileThatVoterLives`. The run above writes 3 GB, so it is not in CI.
