# Voters that shared a cgroup were killed before anyone got `OOM`

**Found by** an independent reader of the documents (a model).

**How it showed.** Five voters ran in one cgroup of 2 GiB, and a client set values of 100 kB. The kernel killed three of them.

**Cause.** Each voter took the whole limit for its own, and watched only its own process.

**Fix.** A voter also watches the anonymous memory of its cgroup, if that has a limit, and refuses writes that could add to it from 85%. The same run then ended in `OOM` with all five serving, twice.

**Rejected.** Dividing the limit by the number of voters would leave ten of them in 2 GiB a store of 19 MiB each, so an upgrade would close fleets that fit well. Watching the cgroups further up would refuse writes for a node's other tenants.

**What stays.** Only a leader refuses writes. A host whose groups are led from elsewhere can still fill up.

**Cost.** Under a limit, one read of `memory.stat` in the background at most every 100 ms. Another program in the cgroup can now cause `OOM`.

The error at first advised raising `max_store_mib`, which cannot help there. It now names the shortage.

**Test.** `TestAVoterShortOfMemoryDoesNotAdviseALargerStore`, `TestMemoryIsShortWhileOtherProcessesFillTheCgroup`. The run above writes 3 GB, so it is not in CI.
