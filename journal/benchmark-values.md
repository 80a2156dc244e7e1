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

## A second reading

A model that did not write the values compared them with Open5GS's `smf_sess_t`, free5GC's `SMContext`, SD-Core's `AmfUe` and stored SM context, and OAI's `pdu_session_context`. **They are fit for tuning, and stay as they are.**
It read structures, and had no running core's values, so how often fields change is still a guess.

| what is left of 1,000 values | the default size | `--varied-sizes` (mean 3.5 KiB) |
|---|---|---|
| gzip: each alone; 50 sessions together | 64%; 30% | 39%; 23% |
| `zstd -1` (100 values alone) | 68%; 25% | 39%; 20% |
| `zstd --fast=1`, which does not code literals | 96%; 43% | 55%; 32% |
| deflate, given the key's previous value | 13% | 5% |

- **Packing is not flattered.** The identities, location, slice, tunnels and rates are the ones that those cores keep. The real SM contexts hold no NAS keys at all, and add much that every session repeats: whole profiles of other functions, URIs and default rules. Their SEIDs and TEIDs mostly come from counters, where ours are random.
- **Left out on the hard side:** SD-Core's `AmfUe` has three more keys of 32 bytes, a SUCI and the radio capabilities. It also has several times as many fields, so its random share is probably no larger.
- **An update changes 10.6 of 37 fields,** or 140 bytes, and the length in 89% of writes. That is no kinder than a real one, in which one function changes only its own part.

Three gains would be unearned, so do not tune for them:

1. **Differences from an old base.** Changes do not add up here: a value differs from one of hours before by 12.5%, just as from the last. A real one drifts. Measure only differences from the previous version.
2. **Differences of large values.** Only four parts change, whatever the size, and no part comes, goes or moves. The 5% is a best case.
3. **A fixed dictionary, or a parser for this shape.** Every value has the same fields in the same order. Whatever packs them must learn from the data.

A core that encrypts its contexts, or writes a binary form, gains little or nothing. The rows with noise stand for it, and must not get slower.
