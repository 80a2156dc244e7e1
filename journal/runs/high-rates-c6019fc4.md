# High rates and a storm: c6019fc4 beside 939c3e24 and Valkey

**No row meets its target.** A group past its peak now keeps its goodput, and a storm leaves no write unknown. But one group is still slower than in the release, and near its peak it fails more calls. No answer was wrong in any run.

## Method
A fresh virtual machine with 32 AMD EPYC cores ran nothing else, but its host had other tenants. The builds ran in turn, the release first, and no run was discarded. Both had the client and generator of c6019fc4.

    MUSTER=./muster tools/measure/targets.sh ROW --duration 10s

## The rows
**Only the first turn of each build had a quiet host.** In turns of about 130 s, the cores waited for the host's for 4, 655 and 507 s with the release, and for 1, 367 and 167 s with c6019fc4. So the later turns favour c6019fc4.
Times are in ms, and a failed call counts as 5 s. CPU is the voters' and witnesses', in µs a command.

| row | build | write p50 | p99 | answers a second | calls failed | CPU |
|---|---|---|---|---|---|---|
| `four` | 939c3e24 | 9.8, 10.0, 37.9 | 19.2, 22.5, 174 | all | 0 | 79, 80, 81 |
| | c6019fc4 | 8.1, 29.4, 18.7 | 15.6, 197, 79.9 | all | 0 | 81, 73, 78 |
| `peak --rate 180000` | 939c3e24 | 5.8, 6.1, 14.3 | 10.8, 11.5, 145 | all | 0 | 13, 13, 15 |
| | c6019fc4 | 8.9, 15.5, 14.3 | 15.6, 28.2, 26.6 | all | 0 | 18, 18, 18 |
| `crowd` | 939c3e24 | 24.6, 277, 224 | 66.0, 1,614, 1,942 | all | 0 | 15, 16, 16 |
| | c6019fc4 | 24.6, 217, 225 | 725, 5,014, 5,014 | 159,743; 156,947; 157,006 | 1,372; 30,399; 30,987 | 22, 20, 21 |
| `peak` | 939c3e24 | 20.5, 3,949, 2,179 | 272, 5,341, 5,046 | 300,219; 220,761; 288,062 | 75; 794,137; 120,000 | 10, 11, 9 |
| | c6019fc4 | 22.8, 1,516, 1,679 | 5,014 in each | 296,189; 289,664; 289,411 | 40,822; 104,426; 107,057 | 11, 11, 11 |
| `half` | 939c3e24 | 15.3, 5,046, 885 | 54.5, 5,636, 1,720 | all; 66,971; all | 0; 3,582,299; 0 | 25, 84, 20 |
| | c6019fc4 | 12.5, 2,572, 26.5 | 22.4, 5,079, 62.0 | all; 386,989; all | 0; 380,889; 0 | 19, 15, 18 |

The first `crowd` of c6019fc4 had a change of leader, whose cause is not known, since no logs were kept. An earlier trial of that row had one too. No other run had any.
A group that is only just behind now sheds its lowest priority, where the release let all calls wait. In `crowd` that failed up to 2% of the calls, and the release failed none.

## The storm
This is the second command of [storms.md](../storms.md#numbers), at the end of each of those turns. Neither build had an election.

| | 939c3e24 | c6019fc4 |
|---|---|---|
| write p99 at 8,000 a second beforehand, ms | 13.1, 19.3, 13.8 | 12.4, 24.8, 20.0 |
| answers a second | 5,770; 1,161; 1,030 | 32,825; 20,228; 22,505 |
| writes unknown, % | 48.6, 32.0, 42.6 | 0.000 in each |
| emergency write p99, ms | 1,204; 4,391; 1,942 | **197, 244, 311** |
| the same in the first second; in the worst other | | 590, 655, 688; 63, 197, 115 |
| emergency calls that failed | 4,485; 3,962; 4,591 | 0 |
| under 15 ms for three seconds on end, of the five that followed | never | **never** |
| the most memory of a voter, MiB | 432, 369, 471 | 158, 167, 158 |

## Valkey
Valkey 9.1.0 ran as one master and four replicas, with `appendfsync always`, a `WAIT 2` for each pipeline, plain overwrites and no TLS. Muster was cdfbf2ca, a few commits before c6019fc4, with TLS and witnesses.
They ran in turn on a quiet host, with `valkey-server` on the path as `redis-server`. No call failed.

    STEPS="--clients 8 --steps 10000:6s,40000:6s,80000:6s,180000:6s"
    go run -C tools/compare . redis $STEPS            # and again with --no-rewrite
    go run ./tools/measure --secure load --plain --async $STEPS

| write p99, ms | Muster | Valkey | Valkey, with a log that grows for ever |
|---|---|---|---|
| 10,000 a second | 5.7, 5.9, 6.3 | 6.9, 7.4, 7.5 | 7.4, 7.2, 7.6 |
| 40,000 | 7.3, 6.9, 7.5 | 100, 58.9, 86.0 | 9.0, 8.5, 8.7 |
| 80,000 | 10.4, 10.0, 11.0 | 75.3, 77.8, 84.0 | 12.4, 10.6, 13.0 |
| 180,000 | 21.2, 27.8, 15.7 | 1,983; 2,343; 1,712 | 1,819; 399; 471 |
