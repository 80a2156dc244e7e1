# A busy leader on a slow machine
<!-- topic: failovers and restarts -->

**Chosen:** voters report how many processors they could have, and how much of their time the host steals. A busy leader leaves for a machine that would do its work a quarter faster, and does not return to a slower one.

## The problem
[On separate machines](runs/the-carrier-on-separate-machines.md), one leader had 58% of the failed calls, and stayed on its host for the whole run. Others handed back to a preferred voter on such a host.

Both had one cause. A busy leader's own work delays [its pings](slow-leaders.md), so it always measures worse than a follower.
For leaving, [pings were therefore ignored](bugs/leadership-moves-for-nothing.md) from a third of a core, and these leaders use 1.7. For returning they were not, so the preferred voter always won.

## The rule
Each voter's machine is given a speed for the leader's work:

    (the share of its time that is not stolen) × min(1, room / (5 × the cores that the leader uses))²

Room is the idle cores, within any quota, and twice what the voter itself uses, since the kernel does about as much again for its packets. Voters that share a machine see the same idle cores, so the leader always has most room, and stays.
The leader's best report of a measurement is set against the other's worst, so noise favours staying. It must lose twice in a row, and its pings must be slower too.
While the last measurement shows a quicker machine than its own has become, it measures again at once.

| not chosen | why |
|---|---|
| the other machine has idle cores for the work | A full machine of 32 cores still has five idle, so leaders would go round it. And a busy host leaves its guest's cores idle |
| how long the voter's own threads wait for a core | Linux favours a thread that mostly sleeps, so a follower should look better than a leader on the same machine. It also misses stolen time |
| hand over, and see | Each try costs an overloaded group calls |

## Trials
One group had 106,000 commands a second of the standard load, on five virtual servers of eight cores. Ten busy processes were started on its leader's machine. Each row ran once.

| build | the leader left after | calls failed |
|---|---|--:|
| before | never, in 25 s | 862,000 |
| the first rule | 25 s | 839,000 |
| the final rule, twice | 5 s, 4 s | 86,000, 125,000 |

With the final rule a leader also left a host that stole half its time, and one did not return to a preferred voter among hogs whose pings looked as good as its own.
With 32 hogs on all five machines, the first rule made no handover in 20 s. With 32 on one, either build left it: a leader that starved is deposed, or uses so little that its pings count.

**The first rule passed the simulator, and failed here,** for two reasons.
- Its one comparison straddled the start of the hogs, and the leader's best report won. [The wait for the next](grey-failures.md) had grown to over 20 s, and lateness that is already great does not double.
- It had no square. A starved leader uses 0.4 cores where it needs 1.3, so its room of 0.8 still seemed two thirds enough.

## Returning only to the first choice
[At full size](where-the-time-goes-on-separate-machines.md), a leader that had left a slow machine then climbed back through the order of preference, one voter at a time. Five of six returns under load were to a voter that was not the first choice.
Those spread nothing, so a busy leader no longer makes them. Their cost could not be told from the hosts' noise.

## One busy leader to a machine
The trials above had 3 in place of 5. By that, eight cores with one busy leader had room for another, so at full size leaders gathered on the quietest hosts. In the worst run three machines had two each, and 12% of calls failed.
With 5, no machine kept two in the next two runs with 200 clients, which failed 3% and 676 calls. With 20 clients some still did, and kept up. The factor is fitted to that network, whose tunnel needs as much CPU as the leader.

## What it cannot see
A slower processor, a lossy link under a busy leader, and a quota of cgroup version 1. And stolen time flatters a full machine, since a processor that never sleeps is seldom made to wait:
on one host, two cores with twelve hogs lost 15% of their time, and two that served requests lost 50%. So a follower's machine looks worse than it would be, which again favours staying.

## The 64 changes of leader
[One run on one machine](runs/the-second-redesigns-beside-edbca18c.md) counted 64. That is the sum over 16 clients, each of which counts every change, so it was about four in eight groups. Its logs are gone.
