# A refused connection

These required a group to restart on [a bare refusal](../bugs/a-rejecting-firewall-forks-a-group.md), which was the bug. Each still demands a restart with no operator wherever there is proof of death.
- `TestThreeKilledPodsNeedNoOperator` and `TestPodsNeedNoOperatorOnceTheirOldNodesReturn` have a second group on the same nodes, which gives that proof.
- A drill still kills the same voters, but moves at most two of a group off machines where no voter stays. The others restart on their machines. When the old nodes return last, the pods are moved back to them.
- The audit has one voter on each host. Its move of three to five kills two and sends the rest SIGTERM. The old fault stays beside it, and there and after silent hosts an operator may now help.
  Its three clones behind a rejecting firewall had to fork, and must now latch and serve nothing, within the limits.
- `TestThreeCopiesWhoseOriginalsLookDeadForkTheGroup` is only renamed. The simulator's false deaths now stand for duplicated IP addresses.

A second reader checked these. No limit or seed has changed, and every check of safety is as strict or stricter. The pod tests, the drills and two faults of the audit do demand less of availability:
they no longer require an unaided restart when three killed voters leave machines on which no voter stays. That is the fix's stated cost, and a known issue, and no test could keep the demand without the bug.
The audit has also lost its only fault in which two automatic eras fork. The simulator still has those.
