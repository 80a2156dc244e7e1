# A finished command refused its repeat

**Found by** [the audit](../changed-tests/commands-that-are-killed-as-they-end.md). It killed `upgrade` and `resize --hosts` in their last step, and every repeat then failed, though the manual says to run them again.

**The rule.** A command that finds the fleet as it would leave it says so, and succeeds.

- `upgrade` succeeds if every group is whole, has its witnesses, and runs the installed binary. It still tells an operator who has forgotten to install one. Its exit code has changed, which the changelog says.
- `resize --hosts` succeeds if the fleet has that many groups, and the last is on those hosts. With other hosts it is still refused, since the operator hopes to move voters.

A file that records an unfinished command would have kept the old exit codes. But a command can be killed just after it has removed that file.

**What is left.** A confirmation of `restore` or `recover` is good only once. Writes may have followed a restore, so the fleet need not be as its repeat would leave it. That says that the restore has finished, and fails.

**Tests.** `TestAnUpgradeStopsAtABadFirstHostAndGoesOnWithAGoodBinary` and `TestResizeOnHosts`.
