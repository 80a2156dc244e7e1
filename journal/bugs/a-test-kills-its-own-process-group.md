# A test could kill its own process group, and CI with it

**Found by** one of the project's own tests or drills.

**How it showed.** On an overloaded machine, `.ci/run` vanished with no message while the tests of `cmd/muster` were running. Its trap had not run, and only processes with a group of their own were left.

**Cause.** Three places took a voter's pid from `muster status --json` and sent it SIGKILL. The status gives 0 for a voter that does not answer in time, and a signal to pid 0 goes to the sender's whole process group.
That fits what was left of the run, but no log shows that it was the cause.

**Fix.** Those places wait until the voter has answered with its pid. Their faults and checks are the same.

**Cost.** None. The product is unchanged.

**Test.** `TestNoTestIsGivenPIDZeroForAVoterThatIsSlowToAnswer`, which gets 0 without the wait.

**A second reader** read every place that sends a signal, and found no other that can kill pid 0. The supervisor, the rig and the audit signal processes that they started, and the other tests refuse a pid of 0.
Three more tests could probe pid 0 with the null signal, which always succeeds, and so fail or pass by chance. They now wait for the pid too.
