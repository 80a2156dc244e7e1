# Two thousand voters on one machine

## The question
Do the brief's 400 groups still form after this release's redesigns, and survive a drain of 300 voters under load? It needs a machine of 32 cores that runs nothing else.

## The answer
**They form, and come through the drain unaided with no wrong answer, but 40% of the calls failed.** One machine is too small for this fleet: each process has a 65th of a core.

    go run ./tools/measure --secure --env GOMAXPROCS=2 --fleet 400 drain --voters 300 --rate 50 --sessions 500 --clients 4 --async --plain --groups 0-39 --duration 90s

That is 2,100 processes with the witnesses, and 20,000 commands a second to 40 of the groups. Each build ran once, on one virtual machine with 32 cores and 64 GiB, whose host stole 0.4 cores.

| | `43f097e1` | `edbca18c` |
|---|--:|--:|
| started one by one, until all are ready | 117 s | 117 s |
| write p99 in each second before the drain, ms | 119 to 2,621 | 123 to 1,769 |
| from SIGTERM until the 300 are ready again | 59 s | 56 s |
| calls that failed, of 1.8 million | 720,426 | 452,126 |
| the longest gap in a group's writes | 39 s | 25 s |
| elections | 803 | 838 |
| the voters' cores, and private memory | 27.8, 21.5 GiB | 27.1, 20.5 GiB |
| wrong answers, with every key read back | 0 | 0 |

The newer build did worse, though one run of each is no verdict. In both, no core was idle from the drain on, and up to 3,700 threads waited for one.

## The runs that did not get so far
All were of `43f097e1`, and came first. The load above was chosen after them.

| run | what happened |
|---|---|
| outside a network namespace | A voter's port was taken. That machine's ephemeral ports began at 16384 |
| without `GOMAXPROCS=2` | The machine's 32,768 thread IDs ran out at about 2,050 processes |
| the standard load, on all 400 groups | **Loading 200,000 sessions filled the machine, and gave up after 171 s,** with 2,610 elections |
| the plain load, on all 400 groups | Likewise after 47 s, with 1,055 elections. So the sweeper is not the only cause |

`edbca18c` was not tried with those. A profile of the last was flat, with a sixth in switching threads and waking them.

Two leads are untested. Each change of leader is told to all 2,000 voters, so elections on a full machine may feed themselves. And in the standard load leaders handed over 2,680 times, with "its disk has stalled" in those that we read, though all share one disk.
