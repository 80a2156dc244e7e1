# The fleet's folder: layout, credentials and rotation

A fleet is described by one folder: `fleet.toml`, which says where every voter lives, and the credentials. These are the choices in its design. It was first copied to each host by hand, and now [spreads as a bundle](bundle.md).

## Addresses are written out, not computed
`fleet.toml` could hold the hosts and let every process run the placement. Then the algorithm could never be improved, since an old and
a new binary would disagree about where a voter lives, and an operator could not move one by editing a line. So `init` writes all 2,000
addresses. The worry was the time to load that in each of 2,000 processes. Loading 400 groups and one voter's credentials takes
1.5 ms and allocates 0.6 MB (`go test -bench Load ./internal/operate/fleet`, 32-vCPU Xeon 2.3 GHz virtual machine, shared with other work).

## Leaders are balanced by choosing slots
A voter needs its group's order of preference for leadership. Balancing that over hosts is a fleet-wide computation, which every
voter would repeat at start. Turned around, it costs them nothing: the order is always the rotation that starts at `group mod 5`, and
`init` picks which host gets which slot.

The first placement chose five lightly loaded hosts, and then sorted them so that a failed host's leaders would go to different heirs. The test
that takes each host down showed it wrong with six hosts and 400 groups: the survivors differed by 17 or 18 leaders. The greedy choice had
fallen into a cycle in which each leader always left out the same host, which could therefore never inherit. Now the heir is chosen second, before
load is considered. Over the nine layouts in `layout_test.go`, hosts differ by at most 1 leader and 2 voters, and by at most 3 leaders with a host down.
With five zones or more an heir is never in its leader's zone, so that zone's other hosts inherit nothing. Zones outrank balance.

## Credentials follow their files
Options for picking up a rotated credential:

- A restart. Each one is a handoff, so a three-step rotation would be 6,000 handoffs.
- A signal. Kubernetes updates a mounted Secret without sending one.
- inotify or a timer. The default limit is 128 inotify instances for a user, and a timer is more wake-ups in 2,000 idle processes.
- Read the file for each new connection, and parse it only if the bytes changed. Chosen: no goroutine, and no state to go stale.

A file that is missing or half copied leaves the last good value in force. A half-copied password file would parse, as a shorter password,
so that file must end in a newline.

crypto/tls cannot swap a client's `RootCAs`, and checks the host that was dialled, which is wrong for a voter that has moved. So both ends verify
in `VerifyConnection`: the chain against the current trust file, and the fleet, group and slot from a URI in the certificate.

The danger in a rotation is taking a step before the last one has reached every host. Each voter therefore reports a digest of what it holds,
and `muster rotate` compares them all with its own folder first.

## One StatefulSet for each voter
A StatefulSet for each group is the usual shape, but its pods share one template and so one Secret: every voter would hold the keys of all five
slots, and one stolen pod could claim a quorum. The price of a set for each voter is that Kubernetes would roll five sets at once, so the update
strategy is `OnDelete`.

## Written by hand
CRC-16 is eight lines on the path of every request. The manifests come from a template because `k8s.io/api` in the binary would run its
initialisers in every voter; it is used by a test only.
