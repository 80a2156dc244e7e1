# How much slower a leader may be
<!-- topic: failovers and restarts -->

**Chosen:** a leader hands over if its rounds take half as long again as those of a quick voter would. It used to wait for three times. With two slow machines in 15, write p99 fell from 26.5 to 22.0 ms. With none it did not change.

## The problem

One fleet of 40 groups, on ten eight-core virtual servers, had a write p99 of 43 ms, and five minutes later 16. Only the hosts' other work had changed. In the bad run, three servers were kept waiting for 2.5 to 3.3 cores.
Each group's own figures showed what that did:

| groups | write p50, ms | p99 |
|---|---|---|
| the best 21 | 9 to 10 | 16 to 23 |
| the worst 12 | 14 to 23 | 43 to 61 |

So the worst third of the groups made the fleet's p99, though each had voters on quick machines. Four leaders moved. [The rule](slow-leaders.md) asked for three times the cost of a round, and 5 ms more. It had been made for a machine
with 20 ms of delay. A busy host takes a round from about 4 ms to 9, and it delays the clients' packets just as much, which the estimate does not count.

## Options

An [earlier trial](fleet-latency.md#the-trials) of a 1 ms margin had gained nothing, and we had concluded that a host is busy for too short a time. That was wrong: those machines had been quiet, and a host can stay busy for minutes.

Two fleets of 20 groups and 100 clients ran side by side on the same 15 five-core servers, so that both met the same hosts. Each had 42,500 commands a second of the standard load. These are single runs, of 60 and 30 s.

| | no fault: write p50 / p99, ms | elections | two servers' packets delayed by up to 6 ms | the worst five groups' p99 |
|---|---|--:|---|---|
| three times, and 5 ms (12ce355) | 9.0 / 20.0 | 0 | 10.8 / 26.5 | 25 to 33 |
| half as long again, and 1.7 ms (1aa9edf) | 8.7 / 19.5 | 14 | 9.8 / 22.0 | 20 to 28 |

The second also made twelve handovers while the sessions were being loaded, to voters whose rounds would have taken 20 to 45 ms. That was an overload, which follows leadership. So the small margin applies only if the other voter
would take at most 10 ms, and otherwise the old one does. Leadership returns to the preferred voter within two thirds of the margin, so that it does not pass back and forth. A slow voter is now left alone for one minute, not three,
since a group could otherwise run out of voters to go to.

## The least margin

At first the margin was at least 1.7 ms, and half of it for a return. That was within the noise of a measurement. In two of 500 simulated runs a healthy preferred voter measured over 0.8 ms slower, and leadership
came back to it in two handovers instead of one. On real machines, leaders moved for 4.5 ms against 2.6, and mostly returned within a minute. The margin is now at least 2.5 ms, and so 1.7 for a return. A thousand seeds then passed.

## What it costs

More handovers, each of which delays one call of every client by two round trips. That is cheap only since clients keep [a connection to every follower](spare-connections.md).
Leaders also gather on the quick machines: the busiest server sent half as many packets again as the median one.

It does nothing for a slow client machine, and one of those in fifty is enough to set the p99.
