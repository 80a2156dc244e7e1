# Dated IDs

**The problem.** A group forgets an ID after 225 s, so a repeat that was held up for longer was applied twice. Voters guessed each command's age from pauses and the sizes of TCP packets.
That [missed relays](bugs/a-stock-clients-relay-holds-an-attempt.md) and [some slow links](bugs/a-slow-link-hides-a-backlog.md), refused writes on every connection that had been idle for 100 s, and did nothing for [a repeat after a lossy recover](bugs/a-repeat-counts-as-new-after-a-restore.md). Four tests of open bugs showed it.

**The choice.** An ID states its birth, and a group keeps the births that it may have forgotten. [The design](../docs/internals/exactly-once.md) has the rules. The other options below were weighed by reasoning, and not built.

## Where births are kept

| option | cost | outcome |
|---|---|---|
| a birth in each reply, and a horizon for each hash slot | a reply grows from 48 to 56 bytes, in memory, snapshots, reply segments, parcels and backups. 128 KiB for each voter | not chosen |
| one span of births for the replies that are forgotten in the same second, and one horizon for the group | 24 bytes a second, so about 5 KiB. No reply's format changes | chosen |

The price of the second is that a move brings the source's horizon to all of the target's hash slots. That shows only just after a lossy recover of the source, when it can refuse a write that has been waiting in the target since before that recover.

## One time, or spans

The first plan had one time that only rises, and kept each reply until the leader's wall clock was past its birth too. But take a leader and a client on one machine whose clock is a year fast.
Four minutes later the horizon is a year ahead, and nothing may lower it. Keeping replies longer does not help while that leader leads, and it needs a wall clock in the log.

With spans, the fast births form a span of their own, and right clocks go on in the gap before it. No wall clock enters the log. When there are more than 16 spans, two are joined.
Joining the oldest two would lose the gap under sparse writes, and joining the nearest two would lose it in a fleet that had had 16 idle days. So it is the gap that is shortest for its age.

An old ID that falls in a gap has never been applied, so the store would take it. A client with a slow clock would then work on some days and not on others.
So the front end refuses a birth that is older than an ID's memory by the leader's clock, if a later one has been forgotten. Neither condition is enough alone.

## Whose clock a recover uses

The founder's clock is the simplest, but one machine that woke with a wrong clock would then shut the group, or leave lost IDs uncovered. So the operator's command takes the fastest clock among its own and the voters',
leaves out any that is over a minute ahead of the median, and signs that into the order. If most clocks are now behind the one that accepted a lost write, its repeat [can still count as new](bugs/a-recover-leaves-out-a-fast-leaders-ids.md). The witnesses' ceilings are for that.

The groups open at once, and only the command waits for the 5 s. Keeping them closed would have stopped reads and the Go client for no gain.

## Only 13 digits

With any number before the dash, an existing ID such as `7-1042` would be born in 1970. A Go program that uses such IDs would begin to get `TOOLATE`, and a time in seconds would get no hint of the mistake. Both now count as undated.

## The Go client stays undated

It could date its IDs by the voter's clock. But it needs its deadlines beside `939c3e24` anyway, and they rest on no wall clock, even across a recover.
With dated IDs, a new leader whose clock was 6 s behind the last one's would refuse the calls in flight. So its deadlines stay, with the rules for a suspended client or voter, which compare log time and guess nothing.

## The upgrade

One replicated flag turns on the horizon and the refusals together. Before that, no ID is refused, so none can be trusted to bound the horizon, and no entry or snapshot differs from what `939c3e24` reads.
The price is that between upgrading a leader and `upgrade --finish`, a stock client has neither the old guess nor the horizon. Keeping the guess for that time would have kept all of its code.

A group that begins from no log does as the other groups do. If none is heard, a `restore` does as the backup's fleet did, and a `recover` refuses undated IDs if every voter is upgraded.
A rollback to disks from before the finish reopens the upgrade for that group, and `status` says so.

## What it costs

`go test ./internal/serve/frontend -run X -bench 'SteadyLoad$'` sends one write for two reads. It was 18% slower than at `939c3e24`, and a profile gave only 2% to dated IDs.
Most of the rest was the benchmark's own doing. At `939c3e24` it ran a store of feature level 1, which hashes an ID with XXH3, while that release's fleets ran at level 4 and used SHA-256.

| | instructions a command | ns a command: median (range) |
|---|---|---|
| `939c3e24` | 7,640 | 881 (844 to 1,000) |
| with dated IDs | 8,958 | 1,037 (981 to 1,255) |
| `939c3e24` at level 4, with an ID of the same length | 8,499 | 1,091 (968 to 1,513) |
| with dated IDs, whose digits are read eight at a time | 8,830 | 1,193 (1,026 to 1,530) |

Instructions are Cachegrind's count for 1,300 iterations less that for 300. The first two rows were timed alternately seven times on an idle virtual machine. The last two were timed ten times on another, whose host was noisier.

So like for like, a command takes 3.9% more instructions, down from 5.4%. In time the medians differ by 9% and the best runs by 6%, well inside the spread.
What remains is spread thin: judging and noting births, choosing whether to relay a read, and the replies' encoder. No function has gained more than 80 instructions.
