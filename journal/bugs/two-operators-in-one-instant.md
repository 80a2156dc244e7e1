# Two operators could restart two hosts, or begin two authorities, in the same instant

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** Two `restart` commands each took a host down before either noticed. Two `rotate authority begin` made successions that no `apply` could join.

**Cause.** Each command checked and then acted, and a folder's lock does not reach another folder.

**Fix.** Such a command first asks each voter of group 0 for the turn, in the order of their slots, and waits while any has given it to another. It checks and acts within the turn, which lasts 20 seconds at most. A restart keeps it until the host's voters are seen to have stopped.

**Cost.** The signed call `/v1/turn`. After a command is killed in its turn, the next waits up to 20 seconds. Voters of an earlier build give no turns, so two commands are kept apart only if both reach one of this build.

**Not done.** A lock in a group's log would need that group to serve, and a new feature level. The authority must be replaceable while every group is down.

**Test.** `TestOnlyOneOfTwoOperatorsBeginsToRotateTheAuthority` and `TestARestartWaitsWhileAnotherOperatorHasTheTurn`.

**A second reader** took the fix out and saw the tests fail, and found nothing more by reading.
