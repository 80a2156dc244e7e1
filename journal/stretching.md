# Stretching rounds on a crowded machine
<!-- topic: speed -->

**A leader keeps the same interval between rounds, however busy its machine is.** It used to lengthen that interval, up to twice, when the kernel woke it late. We called that *stretching*.

## The problem

A round costs about the same for one request as for fifty, so fewer rounds save CPU. Stretching [saved a tenth](round-costs.md#the-result) with four groups on two cores.
[On ordinary servers](fleet-latency.md#the-trials) it saved at most 2%, and 20bb10c deleted it. That left open whether a saturated machine needs it.

## The options

53ff58d has all three, chosen by `MUSTER_TRIAL`: `base` stretches from 4 ms, `flat` does not, and `flat+pace6` is what `round_interval_ms = 6` gives.
Ten groups served 21,250 commands a second to 200 clients, which takes about 4.7 cores if they are there. The voters had four, and then three.

    taskset -c 0-9 go run ./tools/measure --muster BUILD --env MUSTER_TRIAL=flat --cores 6 --secure --fleet 10 \
        load --clients 200 --sessions 2000 --warmup 5s --duration 12s            # and -c 0-8

The three ran side by side on a 32-vCPU EPYC with one disk, and changed places in each of three runs. The host was short of CPU in some. No answer was wrong.

| four cores; no call failed | voters' cores | write p50, ms | write p99, ms | elections |
|---|---|---|---|---|
| stretching | 3.47, 3.30, 3.27 | 12.9, 8.8, 9.1 | 412, 80, 98 | 11, 8, 8 |
| **4 ms** | 3.70, 3.55, 3.63 | 24.8, 7.8, 8.7 | 510, 116, 206 | 10, 4, 5 |
| 6 ms | 3.67, 3.20, 3.34 | 22.9, 7.4, 8.3 | 291, 35, 161 | 11, 2, 7 |

| three cores | thousands answered a second | write p99, s | elections |
|---|---|---|---|
| stretching | 13.0, 17.7, 21.2 | 5.5, 5.4, 1.9 | 14, 13, 14 |
| **4 ms** | 16.8, 19.2, 21.3 | 5.5, 5.5, 3.0 | 18, 11, 16 |
| 6 ms | 21.2, 15.2, 21.2 | 4.5, 5.5, 2.9 | 10, 20, 16 |

## The decision

**It stays deleted.** On four cores it does help: it saves 6 to 10% of the CPU, and had the lower p99 in each run. But a fixed 6 ms does about as well, and none of the three comes near 15 ms.
On three cores it answers no more. Such a machine needs more cores or fewer groups, and can have a longer `round_interval_ms` until then.

## What failed

The first attempt used the client of 4b2bb5a, on four cores, with 4,000 sessions a group. Every option collapsed. With the voters on four cores, stretching answered 9.2, 20.9 and 9.2 thousand a second,
4 ms answered 4.4, 10.9 and 7.9, and 6 ms 3.5, 5.0 and 9.5. On three none answered 400, and on two no run ended within 100 s.
[The client was the cause](slow-groups.md), and the tables above have the mended one.
