# `muster top` samples only while someone asks
<!-- topic: monitoring -->

## The problem
`muster move --key` needs a key that nothing named, and no metric went below the group. The aim was under 1% of a leader's CPU, on a path that several [threads](porters.md) share.

## The options
Only the last was built.

| option | judgement |
|---|---|
| a sketch that always runs | It would know about the past, but every command would pay for a hash, and each thread's sketch would have to be merged and aged |
| one command in a fixed number | At 1 in 100, a usual group gives 40 samples in two seconds. A counter would also fall in step with a client's pattern |
| **a sampler for each request, which halves itself when it is full** | Chosen. It is exact up to 4,096 commands, and its cost then grows with the logarithm of the load. With no request, a command pays for one atomic load |

Commands that are shed count, since they are the load in an overload. Those that are redirected or refused for their user do not.

## The cost
`BenchmarkSampling`, three runs each. The leader's own time is from [the porters' figures](porters.md#where-the-time-goes).

| commands in two seconds | sampling them | of the leader's CPU |
|---|---|---|
| 600,000, a group's peak | 12.2 to 14.4 ms, or 20 to 24 ns each | 0.4% of 6.6 µs a command |
| 4,250, a usual group | 0.82 to 0.85 ms | 0.04% of a core |

On a live leader under the standard load, 24 windows of two seconds with a request alternated with 24 without. It used 215.3 ms of CPU a second with one (149 to 251), and 215.2 without (161 to 242).
A first attempt showed 7% to 13% more, but its windows were unequal: those with `muster top` also had the time that the command takes to start and find the leaders.

## Who may see what
A monitor may count by hash slot, user and client. Keys name subscribers, so they go only to the default user, or to a call that the operator has signed for that group.
The operator's login would not do, because any voter that has seen it could use it at another group. A user of sessions gets nothing, as on the rest of the HTTP port.
