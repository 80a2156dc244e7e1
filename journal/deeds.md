# The routing map in a resize: only what has moved, and only under the operator's signature
<!-- topic: moves and backups -->

When [hash slots move](moves.md), every voter's [routing map](routing.md) must learn their new owners, without waking an idle fleet or believing a thief. Each hash slot has an *epoch*, which rises whenever it moves.

**Only what has moved travels.** Every voter's map begins at epoch 0, so a route lists only the hash slots of later epochs. A group that gives hash slots away has no
news at all: in growing from 400 groups to 410, ten routes change and not 410. An idle fleet still sends one digest a voter every five seconds.

**Claims need the operator's signature.** The first version believed any group's signed route, as planned, and the highest epoch won. Writing that down in SECURITY.md showed
what it meant: the key of one voter of one group could claim all 16,384 hash slots, and draw every client and its password to itself, even in a fleet that had never been resized.

| to prove a claim | why not |
|---|---|
| the route carries the signed orders | a new group has had forty, and a datagram holds about ten signatures |
| the last owner's route confirms it | retired groups publish nothing, so a fleet that restarts could not rebuild its map |
| voters read the map from a file | every move would wait for a file to reach every host, and on Kubernetes the record is not where the ConfigMap is made |
| **a deed**: with each order, the operator signs all that the target will have | chosen. It is 64 bytes, is replicated with the install, and is never withdrawn, since epochs outrank it |

Its price is that a new operator's key voids the deeds, so `muster move --renew` existed to issue them again. [Any `move` now does that](record.md).

**Voters follow their files** when they are awake anyway, for the digest or for a status request: two `stat` calls, and no timer. The command asks every voter for its status, so nothing waits for a poll.

**Retired groups keep their rows** in `fleet.toml`. A voter that restarts begins at epoch 0, and needs a route for each of the first owners for the moment until repair corrects it.
Numbers are reused, so that a fleet of N always has groups 0 to N-1.

## Gathering the news

In [the first runs](resize.md#the-first-figures), 400 groups did not become 410 within two minutes. Each move changed a route, and each change was a rumour that woke the whole fleet. With 100 groups growing to 110 on a crowded machine, the resize took 18 s, 119 core-seconds and
213,000 datagrams: four for each voter and move. That cost grows with the square of the fleet. News that is only of hash slots is now passed on at most once in as many milliseconds as there are voters.
On the fake clock, with 2,000 voters, 400 moves in four seconds then cost 102,000 datagrams and not 446,000, and the last voter knows 6.2 s afterwards and not 0.8 s
(`TestAStreamOfMovesIsGatheredIntoFewRumours`). The same 100 groups became 110 in 5.9 s, with 49 core-seconds and 40,000 datagrams (one run, on a machine whose other load varied).
Sources redirect meanwhile, but listings may wait that long.
