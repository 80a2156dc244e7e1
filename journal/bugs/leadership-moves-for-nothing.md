# A saturated leader handed over, and a stalling one got the lead back

## How it showed
A saturated group changed its leader in four runs of nine. Thousands of calls failed, and a minute later the lead went back. The leader logged that a round "takes 54.662769ms here", on tmpfs.
And a preferred voter that froze for 2 s in every 15 was leading at each of five freezes.

## The causes
1. A sync was timed from the turn that began it to the turn that learned of its end. So long turns passed for a slow disk.
2. A busy leader stayed unless its own sync was the longest part of its round. If it was, by however little, everything counted against it, and so did the 50 ms for pings that are often held up. Its own turns held them up. 54.66 is 4.66 plus 50.
3. "Busy" meant half a core. On a full machine a saturated leader gets less than that.
4. Nothing remembered that a leader had fallen silent.

## The fix
- A write times itself, on the thread that makes it.
- One rule replaces the exception for a busy leader. Work follows leadership, so another voter can be quicker only if it has room for that work. Pings now carry how busy their sender's processors are. Against a voter without room, the leader's syncs alone are compared.
- From its second lapse as leader, a voter must stay well for a minute, and then for four and sixteen. Each member remembers that by itself, for an hour, and a restart clears it.

| not chosen | why |
|---|---|
| a busy leader never hands over | it would stay on a slow disk |
| a leader stays while it sheds load | it handed over before it shed any |
| the leader's own machine is full | that is the very case for leaving, if a neighbour fills it and the others' are empty |
| a longer wait after the first lapse | one pause of a virtual machine would leave the leaders unevenly spread for longer |

The factor of three in `hasRoom` is an estimate: a leader that uses a third of a core, with a round every 16 ms, has turns of 5 ms, and that is what counts as a hold-up.

## What it costs
A leader that uses a third of a core or more now stays on a link that loses packets. Before, that began at half a core. A voter of the last release does not say how busy it is, and is taken to be idle.

## Tests
`sim.TestALeaderThatWaitsForAProcessorLeavesOnlyForAMachineWithRoom`, `TestABusyLeaderIsBlamedOnlyForItsDisk`, `TestLeadershipStaysAwayFromAVoterThatKeepsStalling` and `timers.TestALongTurnIsNoSlowSync`.
