# A follower with less memory than its leader was killed

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** One voter ran under a cgroup limit of 256 MiB, and the other four under none. The group took 300 MB with no `OOM`, and the kernel killed that voter.

**Cause.** Each voter lowers its own `max_store_mib` to fit its limit, but only a leader refuses writes, and it went by its own figure alone.

**Fix.** A voter whose limit is too low tells the other four, once a second, how large a store it can hold. Each keeps the figure until that incarnation loses its slot,
and a leader answers `OOM` at the least of them. `INFO` and `muster status` show that figure.

**Cost.** One voter with too little memory now makes its whole group full sooner, as it did before whenever it led. Such a voter sends four small messages a second.
The greeting between voters has one more field, which older builds ignore.

**A leader that started while that voter was down** did not know its figure. From level 8 the leader puts it in the roster, with its next record of progress. It stays with an absent slot through a roll call, and goes when a new process is seated.
A voter that dies within a second of its seating may have no record. Passing the figures from voter to voter would not have outlasted a power cut.

**A voter that returned with less memory than its store** was killed as it loaded it, with no word in its log, since its governor runs on the loop and that was blocked. Until it has its store, it now [checks its memory as it loads](a-voter-that-was-behind-was-killed-without-a-word.md).
At 85% of the limit, and after a collection, it logs what to do and exits. The size of its files cannot tell that beforehand, since they are compressed.

**Tests.** `test.TestAFollowerWithLessMemoryThanItsLeaderIsNotKilled`, in which the follower is killed without the fix, and `sim.TestEveryVoterKnowsTheLeastStoreLimitUntilItsVoterIsReplaced`. The last two parts have `sim.TestVotersThatRestartKnowTheStoreLimitOfOneThatIsDown` and `test.TestAVoterWithLessMemoryThanItsStoreSaysSoAndIsNotKilled`.

**A second reader** saw the simulator's test fail without the fix. By reading, a move goes by the least limit too, a restore asks every slot for its own, and only a seated voter can lower it.
