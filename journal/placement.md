# `init` places the voters once, and writes the result down
<!-- topic: hosts and their files -->

Every process must know where all 2,000 voters live, and which of them should lead, so that load is even and a group survives the loss of a host or a zone. `muster init` decides that, and `fleet.toml` records it.
[Voters are moved later](relocation.md) by changing those addresses.

## Addresses are written out, not computed
`fleet.toml` could hold the hosts and let every process run the placement. Then the algorithm could never be improved, since an old and
a new binary would disagree about where a voter lives, and an operator could not move one by editing a line. So `init` writes all 2,000
addresses. The worry was the time to load that in each of 2,000 processes. Loading 400 groups and one voter's credentials takes
1.5 ms and allocates 0.6 MB (`go test -bench Load ./internal/config/fleet`, 32-vCPU Xeon 2.3 GHz virtual machine, shared with other work).

## Leaders are balanced by choosing slots
A voter needs its group's order of preference for leadership. Balancing that over hosts is a fleet-wide computation, which every
voter would repeat at start. Turned around, it costs them nothing: the order is always the rotation that starts at `group mod 5`, and
`init` picks which host gets which slot.

The first placement chose five lightly loaded hosts, and then sorted them so that a failed host's leaders would go to different heirs. The test
that takes each host down showed it wrong with six hosts and 400 groups: the survivors differed by 17 or 18 leaders. The greedy choice had
fallen into a cycle in which each leader always left out the same host, which could therefore never inherit. Now the heir is chosen second, before
load is considered. Over the nine layouts in `layout_test.go`, hosts differ by at most 1 leader and 2 voters, and by at most 3 leaders with a host down.
With five zones or more an heir is never in its leader's zone, so that zone's other hosts inherit nothing. Zones outrank balance.
