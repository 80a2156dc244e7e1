# Seeing the fleet
<!-- topic: monitoring -->

**The problem.** The page had two hand-drawn charts of the last quarter of an hour, and knew only groups. But slowness comes from machines: with 20 voters on
each, one bad disk touches 20 groups, and none of them looks sick. A new operator missed machines, percentiles over a range, events and versions.

## Where the history lives

| option | for | against |
|---|---|---|
| in the voters | it survives the page | memory and code in 2,000 processes that must stay small, and a dead voter takes its history with it |
| only in Prometheus | nothing to write | the page should work with no set-up |
| **in `muster page`, from the differences between reports** | voters only report counters that they had already | it begins when the page starts, and misses what comes and goes between two looks |

Only the last was built. The Grafana dashboard serves those who need more than a day.

Percentiles cannot be averaged, so the page keeps whole histograms, and adds them up for whatever range is asked. By arithmetic, one set for each machine
every 2 s would take 3 GB a day for 100 machines. So each series has five resolutions, from 5 minutes to 24 hours, with 150 points each for the fleet and 30 for a machine. A range
is rounded outward to the points of the finest resolution that reaches back far enough.

The old meter counted a voter only if two consecutive looks had it. The voters that miss a look are the slow ones, so that flattered the tail. What a voter did
meanwhile now goes into the next look that it answers.

## What a machine is

The host of a voter's address is right on plain hosts, but on Kubernetes it is a pod. So a voter reports `--machine`, which the manifests set to the node.
A voter that is down cannot say, and the page remembers where it last was. `init` used to forget the zones once it had placed the voters, and now writes them in `fleet.toml`.
The price is that a release from before this one refuses a new `fleet.toml` that has zones. Existing files are unchanged.

Metrics carry `machine` and `zone` as labels. A separate series to join with is the more usual way, but it would have put a join in half of the dashboard's queries.

## When a machine is slow

A fixed threshold would suit one kind of disk. A machine is marked when its sync p99, or its leaders' write p99, is over three times the median machine's
and over 5 ms. With 100 machines and `strace` delaying one's syncs by 18 ms, it had 53 ms against a median of 0.5 ms, and was the only one marked.
If most machines are slow, none is marked: the charts and the alert `MusterSlowDisk` show that.

## What looking at it changed

It was viewed with 3 groups on 6 machines, and with 2,000 real voters on 100 loopback addresses, with their data in memory, on one busy 32-core machine.

- One spike of 490 ms, while the sessions were loaded, flattened everything after it. Latency axes are now logarithmic.
- The same spike marked many machines slow and then cleared them, which filled the list of events. Like events of one look are now one line, as those of groups were.
- In another run the voters were starved of processor time, and most stopped answering in time. Hundreds of lines such as "slot 3 on db75 answered again" hid all else.
  What happens on five machines or more at once is now one line.
- At 8 writes a second for each machine, a minute's p99 rests on five writes, and healthy machines were marked and cleared by chance. Writes are now judged only from 1,000 on.
  The picture in the documents is from just before that change.
- At 1,280 pixels the table lost its last columns, and the charts' titles wrapped.

## What it costs

Processor time of 2,000 idle voters with TLS, from `/proc`, on that shared machine:

| | cores |
|---|---|
| no page, three times 12 s | 2.01, 1.95, 2.17 |
| a look every 2 s, alternating with those | 2.58, 2.58, 2.59 |
| a look every 5 s, once for 15 s | 2.24 |

That is about 0.6 ms for each status, and more than had been guessed. By default the page therefore asks at most 400 voters a second, which is a look every 5 s at this size, and a
quarter of a core over the whole fleet. The page's own process then took 0.14 cores and 245 MiB. Any number of browsers share its looks.

Under load, on a quiet 32-core AMD EPYC at 5b3230a: `muster up --groups 12` and `muster bench --sessions 5000 --duration 20s`, four times each way in turn. The page looked
every 2 s, from the same machine.

| | voters' cores | write p99, ms | write p99.9, ms |
|---|---|---|---|
| no page | 4.80, 4.46, 4.51, 4.37 | 8.6, 7.7, 7.8, 7.5 | 19.6, 11.8, 13.6, 12.5 |
| with the page | 4.54, 4.82, 4.58, 4.61 | 7.9, 8.6, 7.8, 8.0 | 21.6, 20.7, 17.7, 18.9 |

The medians of cores and of p99 rose by 2.5%, which is within the spread of the runs. The p99.9 looks really worse, 20 ms against 13, and the cause has not been found.
A look then asked every voter at the same instant. It now asks the groups in turn, over half of the interval or 2 s, whichever is less. The whole interval would make a report's
first group too old. **Whether that brings p99.9 down has not been measured:** no quiet machine was free. The rates are still true: four groups that were offered 6,000 reads
a second showed 5,938 to 6,075 in five samples.

Nothing was added to the path of a request. Memory, processor time and free space are read outside the voter's loop, and a status waits at most 50 ms for a disk that hangs.

## Libraries

- **uPlot** draws the charts: 51 KB with no dependency and no build step, under the MIT licence, with linked cursors and dragging built in. It works under
  the page's strict content security policy. No other was tried.
- **kongplete** completes commands from kong's own model. It was tried by hand in bash, zsh and fish.
- Debian has no Grafana, so **no Grafana has drawn the dashboard**. It keeps to three plain kinds of panel, with no transformations, so that its queries are nearly all that can be wrong.
  Their test caught a metric's wrong name on its first run.
