# Elections on a slow network
<!-- topic: failovers and restarts -->

**Chosen:** of two members that support each other, only the preferred one goes on, and a candidate waits for its votes twice as long as its pre-votes took. With two voters cut off and a round trip of 70 ms,
the longest election fell from 3.9 s to 0.35.

## The problem

In [a run of the whole fleet](runs/scale-before-witnesses.md#the-whole-fleet), 30 machines were cut off. Most groups that lost a leader had another within 250 ms. One went through seven terms in 5.2 s, and 2,778 calls failed.
It had lost two voters, so the other three all had to vote alike. Two of those were on machines that had just inherited three leaders each, where a round then took 50 ms.

Our timers assumed a quick network. Followers campaign 15 ms apart, and a candidate gave up after 60 ms. The simulator has slow networks only among other faults, and allows 100 s for recovery, so it had never objected.
A survey in it (d4ce675, `go test ./internal/lab/sim -run Survey -seeds 1-200 -v`) showed two causes.

- Once a message takes longer than a turn, two members ask for pre-votes before either hears the other. Each grants the other's, both begin the same term, and the third voter cannot make a majority.
- A candidate whose votes take over 60 ms starts again, which makes them void. Only the doubling that begins after three terms ended that, and it cost seconds.

## Options

| option | |
|---|---|
| scale the turns by a measured round trip | The figure would be from before the fault, and it is the fault that slows the machines. Not built |
| a member that is asking ignores the requests of less preferred ones | If the preferred one cannot reach a majority, and the other needs its vote, nobody ever wins. Not built |
| **both grant, and the less preferred one ignores the grants that it gets** | It withholds nothing from others, and asks again at its next turn. It needs no estimate |
| **wait for votes twice as long as the pre-votes took** | That time is measured on the network as it is now. It replaces a special case for a candidate in a hurry |

Neither can affect safety: one drops a message, and the other delays a campaign.

## Results

In the simulator the leader and one follower are cut off. These are the median and the longest time until another leads, in milliseconds, over 200 seeds. The first 140 are the wait for the leader.

| round trip | before | after | before, with jitter | after, with jitter |
|--:|---|---|---|---|
| 2 | 148, 165 | 148, 165 | 148, 167 | 148, 167 |
| 20 | 184, 201 | 184, 201 | 193, 984 | 193, 243 |
| 40 | 240, 3,486 | 236, 251 | 251, 1,047 | 243, 306 |
| 70 | 533, 4,109 | 296, 329 | 516, 4,178 | 310, 764 |
| 100 | 627, 4,719 | 356, 750 | 622, 4,982 | 373, 1,014 |
| 200 | 1,143, 9,367 | 560, 2,247 | 1,224, 5,389 | 623, 1,943 |
| 400 | 2,278, 10,910 | 2,292, 2,342 | 2,496, 11,515 | 1,001, 3,103 |

Then two fleets of 20 groups ran side by side on five virtual machines, each of which delayed its packets by 35 ms. Two machines were cut off for 12 s, four times. Each fleet had 4,000 calls a second, and 30 such elections.

| | median election | longest | over a second | longest call | write p99 of the whole run |
|---|--:|--:|--:|--:|--:|
| d4ce675 | 610 | 3,855 | 14 | 4,784 | 381 |
| 99af4da | 303 | 354 | 0 | 840 | 171 |

## What it costs, and what is left

When only the leader is lost and the round trip is 40 ms, the median rose from 223 to 235 ms, since the member with the first turn may yield to the one with the second.
[A review](changed-tests/README.md) tried one-way cuts, stalled disks and mixed builds. Every mean improved or stayed, but with disks that stall in turn on a quick network the median rose from 301 to 500 ms.

It also found an older weakness, which remains. If only three voters are left and a fifth of their messages are dropped, a few runs in 150 have no leader for over 20 s, and one had none for ten minutes.
The likely cause is that each failed term doubles the wait [with no ceiling](slow-disks.md). Real links are TCP, which delays such messages and does not drop them.

The whole fleet has not been run since this change.
