# What the benchmark's values hold
<!-- topic: speed -->

## The problem

Every value was noise. That is the worst case for a store, and five copies of it at 850,000 commands a second do not fit one disk. A real core writes JSON, whose names repeat, and of which an update changes little.
A store that packs its log would gain nothing on noise, and any amount on JSON that was chosen to suit it. So the values had to be fixed before anyone tuned.

## Options

| values | why not, or why |
|---|---|
| a first sketch, with a session's names and identifiers, in which nine fields changed in every write | it had no keys, which are the largest fields that cannot be packed. It ignored `--value-size` |
| a real core's structures through `encoding/json` | the check would have to parse or keep them. Their many fields that are seldom set would probably pack far better, which would flatter us |
| a state for each key, which each write changes | the truest, but the checker would need every version that a read may still return, for nine million keys |
| **a template, filled from the key and the write's stamp** | any value can be made again, so each read is compared byte for byte, and nothing is kept |

The fields were chosen after reading the UE and SM contexts of the open cores SD-Core and free5GC. The names are mostly 3GPP's. One value joins what an AMF and an SMF would keep apart, since the standard load's sessions have the aliases of both.

## What they are like

[Some are pinned](../internal/lab/bench/oracle/testdata/values.golden). With the default size:

| | |
|---|---|
| mean length | 1,020 bytes, in 37 fields |
| keys | 96 bytes of them, as 192 digits |
| fields that differ between two writes of a key | 10.6 on average. Some change their length, so later bytes move |
| deflate leaves, of each KiB alone; of 64 KiB of different sessions | 63%; 30% |
| CPU to make or to check one, on a busy machine | 0.75 µs, where noise takes 0.21. At 850,000 a second that is 0.64 cores for 0.18 |

**How often each field changes is a guess:** counters in every write, the radio connection's key and tunnel in half, the cell in 15%, and the other keys in 3%.
Since no state is kept, a field that a write does not renew has its key's usual value, and not its last one. So it changes twice where a real one would change once, which is harder on a store that logs differences.
Times and counters are random within a range, and do not rise, which is harder too. A key that is created again has its old identities.

A larger value has further sessions, rules and subscriptions, of which a write changes one. With `--varied-sizes`, each key has its own size, from a log-normal distribution whose σ is 1. Around a median of 2 KiB the mean is 3.4.
