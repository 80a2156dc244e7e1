# Letting neighbouring builds share a group
<!-- topic: the protocol -->

## The problem

The last change of peer format needed an outage. The work since the first release had added about ten kinds of log entry, and a voter stops at a kind that it does
not know. One `MSET` in the middle of a rolling upgrade would have stopped every voter that had not been upgraded yet.

## Options

None of the rejected options was built; each fails on an argument and not on a measurement.

| option | why not |
|---|---|
| the leader asks its followers what they support, and keeps the answers in memory | A new leader would know nothing of a voter that is down, so transactions would fail whenever one voter of five was away |
| raise the group's level as soon as all five have it, as etcd does | The way back closes at the end of the upgrade, which is just when a problem would first show |
| an operator's command to finish the upgrade | It is one more step to forget, for 400 groups. `--feature-level` gives the same control to those who want it |
| **the roster records each member's level, and the highest level that has been logged** | Chosen. New commands work as soon as they safely can, and rolling back works until one has been used |

## What took care

- A new kind of roster change could not be used to record a level. The first release would ignore it, and its seats' versions would then differ
  from the others'. A reseal that keeps the seal is applied alike by both.
- The first release drops the level from a claim when it leads. So a member that finds the wrong level in the roster tells its leader.
- Storage of a higher level must not count as damaged, or an old build would be rebuilt over it.
- A message of an unknown kind used to close the link. It is now dropped, so later builds can add kinds freely.

## A roll call let the first release back in

A leader refuses a claimant whose level is too low, but a roll call has no leader, and the first release checks nothing. We relied on its stopping at an unknown kind
of op. Three ops of level 2 are old kinds with a new flag or field, and `MSET` leaves nothing new in a snapshot. So after `EXPIRED.SUBSCRIBE` and a power cut, the real
47451f2 binary was seated and ready in a group at level 2, where it would have ignored those flags.

| option | |
|---|---|
| new kinds for those three ops | It mends today's cases and not the next, and does nothing about snapshots. Not built |
| the coordinator refuses a promiser whose level is too low | The coordinator may itself be the first release. Not built |
| **the level is in the two things that the first release does check** | Chosen. The entry that raises the level begins with a new kind of op, and a snapshot's format is its level |

The store no longer works out its level from the ops that it performs: only that entry, or a founding, raises it. An old build that is asked to make a
founding now stops, and one that is sent a founding refuses it and leaves the other four to serve.

    go test ./test -run MixedBuildsNever -against 47451f2

## Left

The leader refuses a whole request, which is a run of commands from one connection. So on a shared connection, other commands that were sent together with
a new one are refused too, and are sent again.
