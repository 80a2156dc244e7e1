# What the security fixes cost

**The proxy's peak fell by 23% for programs that send one command at a time,** from 126,000 a second to 98,000. Each such command takes 6 µs more CPU.
The carrier, and pipelines through the proxy, show no cost beyond the spread of the runs. No call failed, and no answer was wrong.

## Method
33c5fe13 (before) and 12ba2627 (after) ran in turn, three times each, on one virtual machine with 32 AMD EPYC cores that ran nothing else. The other fixes between those commits are included.
Each build drove its voters with its own client. No run was discarded, and every cell lists the runs in order. Times are in ms.

    go test -tags full ./test/programs -run '^$' -bench Throughput/pipelined -benchtime 1x
    MAX_STORE_MIB=4106 go run ./tools/measure --secure --fleet 8 load --values json --sessions 1125000 \
        --pacers 16 --clients 16 --async=true --steps 600000:15s,850000:20s

## The carrier
It had all nine million sessions.

| | before | after |
|---|---|---|
| 600,000 a second: write p50 | 13.9, 12.2, 12.0 | 14.3, 12.2, 12.5 |
| write p99 | 27.4, 22.8, 22.4 | **57.3**, 23.9, 23.3 |
| creates' p99 | 49, 40, 39 | **112**, 42, 42 |
| 850,000 a second: write p50 | **954**, 20.7, 16.1 | 14.8, 15.4, 17.2 |
| write p99 | **2,359**, **424**, 32.5 | 29.7, 30.1, 37.9 |
| creates' p99 | **2,425**, **492**, 59 | 55, 55, 69 |
| both steps: failed calls | 0, 0, 0 | 0, 0, 0 |
| µs a command, in the servers and the client | 22+9, 21+10, 21+10 | 20+9, 22+9, 22+9 |
| cores that the host stole | 0.92, 0.13, 0.03 | 0.03, 0.01, 0.03 |

The better tails at 850,000 are no sign of a gain: the old build's two bad runs are those in which the host stole most.
At 600,000 the new build's p99 was higher in all three pairs, by 1 ms in two of them. The 57 came from that run's first ten seconds, and we did not find its cause.

Some voters finished no checkpoint in these 35 s, so this does not replace [the long runs](../the-carrier-through-its-checkpoints.md).

## The proxy
It had four cores, in front of four groups with TLS. Each load ran for 6 s over loopback TCP, with 30% `SET` and 70% `GET` of 256 bytes.

| load | | before | after |
|---|---|---|---|
| 1,000 connections, with one command in flight on each | thousands a second | 106, 126, 130 | **89, 98, 101** |
| | the proxy's µs for each | 30.6, 26.5, 25.8 | **35.6, 32.7, 31.2** |
| | its cores | 3.23, 3.35, 3.37 | 3.15, 3.19, 3.14 |
| | p50 | 8.8, 7.5, 7.3 | 10.6, 9.7, 9.3 |
| | p99 | 17.9, 13.9, 13.5 | 19.3, 17.6, 16.9 |
| 200 unordered connections, with 16 on each | thousands a second | 166, 198, 228 | 172, 204, 192 |
| | the proxy's µs for each | 22.7, 19.1, 16.1 | 22.2, 18.5, 19.8 |
| | p99 | 40, 32, 28 | 39, 32, 33 |
| both | cores that the host stole | 0.11, 0.01, 0.01 | 0.03, 0.01, 0.00 |

Under the first load, the new build's best run is slower than the old one's worst. Ordered pipelines, Unix sockets and new connections were not timed.

33c5fe13 already has [the queue of departures](../one-queue-of-departures.md#cost), whose page has its cost. Before that, the first load had [121,000 to 137,000 a second, at 24 to 27 µs](../the-proxys-speed.md), on another day.

## The likely cause is 3148d8b9
We found it by reading, and did not time that commit alone. It [asks the program's own socket](../bugs/a-hang-up-was-hidden-behind-a-long-pipeline.md#asking-the-programs-own-socket) about a hang-up, which keeps an old write from replacing a confirmed one.
That page measured about 3 µs more for a lone command, on crowded cores. The commit adds two things to such a command's path.

1. **Every read of a TCP socket now shares the lock `inflow.reads`,** where only large reads did. `uncover` takes it exclusively each time that the proxy asks who has hung up, so all readers stop for each question. That fits a proxy that does less while it uses fewer cores.
2. **More system calls run under `hangUps.mu`,** for which readers wait. `mayBeHeldBack` adds a `TCP_INFO` for each socket with unread input. Once a sender's room of at most ten packets is used up, `settle` adds another, and an exchange with `sock_diag`.

A pipeline spreads both over its commands. The only other addition that we found on this path is an uncontended lock in `keepAnswered`, from a3773f0b.
