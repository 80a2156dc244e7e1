# One machine, at efb9e87 against 2d2e0b2

These are the single runs behind the first table of [the benchmarks](one-machine-before-witnesses.md). The machine was a 32-vCPU AMD EPYC that ran nothing else, but whose host kept it waiting at times.
The load generator and client were efb9e87's, except for c06113b, which needs its own. No answer was wrong, and no call failed. `OLD` and `NEW` below are builds of `muster`.

## The peak of one group

    go run ./tools/measure --muster OLD ladder 180000 240000 --plain --duration 5s
    go run ./tools/measure ladder 90000 --duration 5s                       # in a checkout of c06113b
    go run -C tools/compare -mod=mod . etcd --rate 18000 --duration 5s

| in turn | a second | write p99, ms | voters' cores |
|---|--:|---|---|
| 2d2e0b2 | 180,000 | 16.1, 14.6, 15.4 | 2.37, 2.40, 2.25 |
| efb9e87 | 180,000 | 18.2, 15.4, 17.4 | 2.47, 2.32, 2.34 |
| 2d2e0b2 | 240,000 | 77, 35, 22 | 2.80, 2.76, 2.82 |
| efb9e87 | 240,000 | 582, 86, 14.5 | 2.95, 2.89, 2.80 |
| c06113b | 90,000 | 11.2, 9.0, 10.0 | 4.51, 4.46, 4.52 |
| etcd 3.7.4 | 18,000 | 28.3, 13.4, 12.6 | 7.90, 8.06, 7.98 |

The aim was a peak no worse than 2d2e0b2's. **It is probably a little worse:** p99 was higher in five pairs of six, and CPU by 2 to 3%. No lower rate was tried, so these runs do not say what either build holds.

## Ten groups and 200 clients

    go run ./tools/measure --muster OLD --secure --fleet 10 load --clients 200 --duration 10s

| in turn | voters' cores | write p99, ms | p99 of a create with three aliases |
|---|---|---|---|
| 2d2e0b2 | 7.03, 7.04, 6.93 | 12.7, 23.0, 14.7 | 25.1, 33.8, 44.8 |
| efb9e87 | 5.04, 5.03, 5.05 | 7.8, 10.8, 9.0 | 13.6, 24.4, 16.5 |

That is 71 to 73% of the CPU. [Runs of 20 s on another machine](../fleet-latency.md) gave 77 to 78% at 20bb10c, so the aim of 75% lies between two measurements.

## A frozen leader

    go run ./tools/measure --muster OLD --secure gap stop --clients 200 --rate 2125 --trials 1 --age 6s --duration 4s

The builds ran side by side on 16 cores each, and swapped them. The gaps were 90, 95 and 100 ms at 2d2e0b2, and 161, 155 and 165 at efb9e87.
**So the gap has grown by 65 ms,** all of it before the election. The cause was not looked for.

## What hashes, lists, ONCE and the client's hooks cost

    TMPDIR=/dev/shm taskset -c 0-7 go run ./tools/measure --muster OLD ladder 100000 --plain --duration 10s

Four builds ran side by side on eight cores each, and changed places. The second pair used their own generators. The aim was at most 3%. No cost shows, but runs of one build differ by more than that.

| | before | after |
|---|---|---|
| voters' cores, 627586d and 13222af | 1.13, 1.13, 1.09 | 1.10, 1.17, 1.07 |
| the client's µs a call, cbdf8ce and d6629a5 | 13.1, 12.7, 12.0 | 10.6, 13.3, 12.2 |

## Idle fleets, and a change of users

    tools/measure/hosts.sh NEW                      # and: SETTLE=20 taskset -c 4-7 tools/measure/hosts.sh NEW 40 20
    go run ./tools/measure --secure --fleet 400 idle --duration 6s --settle 15s

Readings in a row are of one fleet, so they are not independent runs. Cores on hosts include `muster up`.

| fleet | cores |
|---|---|
| 40 groups on 20 hosts; three fleets of each build side by side, on addresses of their own | 2d2e0b2 0.33, 0.33, 0.34; efb9e87 0.35, 0.35, 0.37 |
| 400 groups on 200 hosts at 2d2e0b2, from 35 s after forming | 3.51, 3.54, 3.49 in a row |
| the same at c081e32, on another machine, from 15 s after forming | 9.78, 6.41, 4.69 in a row, of which `up` took 4.21, 2.28, 0.80. It had not settled |
| 400 groups with 1,000 aliases each and 200 consumers, at efb9e87 | 5.44, 4.72, 3.89 in a row, from 15 s after the last consumer connected |
| 400 empty groups, 2 to 15 s after forming, in three runs of different builds | 4.69, 5.74, 8.09 |

So an idle fleet takes about 7% more than at 2d2e0b2, where the aim was no more. The voters account for that, and `up` takes less. A settled fleet of 400 groups on hosts was not measured at efb9e87.

On the fleet of c081e32, three runs of `muster user add` returned after 6.7, 6.1 and 6.4 s. Logging in to all 2,000 voters, then one after another, had succeeded by 8.7, 7.5 and **13.8** s, against an aim of 10.
Those times include the logins, and all 200 hosts shared 32 cores.

At 261cd67, on an otherwise nearly idle 32-vCPU Xeon, `hosts.sh` gave 3.3, 3.2 and 3.8 s for a new user, and 2.42, 1.99 and 2.44 idle cores in a row. 2d2e0b2 was not run beside it, so that does not show the 7% to be gone.

The first attempts at the fleet with aliases never became idle. The tool created its 400,000 sessions in all groups at once, which kept every core busy until calls timed out. Filling a group at a time takes 11 to 14 s.
One more attempt was stopped while the consumers connected. Their 80,000 connections took 83 s in the run that ended.
