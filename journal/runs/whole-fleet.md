# The whole fleet, through the shipped client

## The problem

The first release held a write p99 of 11.8 ms on 200 two-core machines, through a private driver. That had to be repeated through the Go client, and through faults.
A tenth of the fleet held 12 to 14 ms by then, so the guess was that the whole would too. **It did not.** [scale-plain-load.md](scale-plain-load.md#the-whole-fleet) has the figures.

## The first set: too few client machines

At 09afd13 the load came from ten eight-core machines instead of twenty four-core ones. Calm p99 was 25.2 ms. A bare round trip from a client machine had a p99 of 12 to 31 ms, against 5.5 from a server,
although less than half of its cores were busy. So the cost was in the number of packets, and that led to [one batch for each round](../client-batches.md).
The same run showed two gaps of 500 ms in the drain, [whose causes are fixed](../starved-leaders.md).

## The second set: the machines, or the code?

At 1dcbc4a, with twenty client machines, calm p99 was 26.6 ms, and the voters used 115 cores where a tenth of the fleet had needed 8. Two explanations were open.

- *Some work of Muster's grows with the fleet.* The p99 alternated from one second to the next, between about 18 and 27 ms, which suggested a timer of two seconds. With the load off, one server's processes were sampled
  four times a second for six seconds. The voters showed no such period. The network's tunnel and the machine's own management process did, with 40 to 65 ms of CPU between them in one sample of every eight.
- *These machines are slower.* The median bare round trip was 2.1 ms, against 1.3 to 1.5 on other sets. So both builds were run on them, on new fleets, a minute and a half apart, once each for 30 s.
  The first release, with its own driver, had a p99 of 31.7 ms on 134 cores, where it had once had 11.8 on 88. This build had 21.6 ms on 113.

So this build is no worse than the first release at full size, and on these machines neither holds 15 ms. Ten voters on two cores leave too little to spare for machines whose speed varies by half.
More machines for the same load were not tried.

## The third set

At 0dca629, on machines as quick as the first set's, calm p99 was 16.3 ms on 81 cores, and the worst windows were 22.5 and 23.6 ms. No call failed. That is the closest so far, and still a miss.
The calm run had 104 changes of leader. Of those, 41 followed a silence of over 50 ms, and the rest were hand-overs. On other sets each machine's network
[stalled about once in two minutes](../large-values.md#the-bad-seconds-were-the-networks), which would be enough to cause them, but that was not checked here. Nor is it known how much of the tail they made.

## What else the second set showed

- **A leader that one client could not reach.** After 30 machines had returned, leadership of one group went back to one of them. Its followers reached it, but its client got no answer for the last 5.5 s of the run,
  and 11,740 calls failed. That client then missed the start of the drain, which therefore had 95% of the load. [An earlier run](scale-faults.md#runs-that-failed-or-were-spoiled) had the same failure from a link
  that stayed down after a partition. This time the link was not checked. Such a client now [goes through a follower](../unreachable-leader.md).
- **One call took 3.1 s in the drain,** while no group had a gap of over 213 ms. The other 18 clients' longest calls were 102 to 352 ms. The cause was not found.
- **Leadership moved 37 times in the calm run.** Each was a hand-over and not a timeout, and the logs give a slow leader as the reason for five.
