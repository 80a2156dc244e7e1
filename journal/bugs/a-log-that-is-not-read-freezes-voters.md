# A log that was not read froze voters

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The pipes of a group's logs were full when its leader died. The other four saved nothing for 45 s, and passed `/livez`.

**Cause.** A voter wrote its log on its event loop.

**Fix.** Voters, the proxy, the gateway and `up` log through a queue of 1 MiB, which drops and counts the excess.

**Cost.** Lines are lost while the log is stuck. A line that finds the queue empty is waited for, up to 5 ms, so that a crash does not lose it.

**Test.** `TestVotersServeThoughTheirLogIsNotRead`, `TestALogThatIsNotReadDropsAndCounts`.
