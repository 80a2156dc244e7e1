# A failing callback slowed a sound one

**Found by** an independent tester of the connectors (a model).

**How it showed.** One record was written 400 times a second, and one of its two callbacks failed. The other's notices came 16 to 20 s late. At 2,000 writes a second on a busy machine it lost some as `missed`.

**Cause.** A chain's notices were parked in order, one Raft round each, while the feed waited. [Earlier fixes](one-dead-subscriber-costs-a-healthy-one-its-notices.md) had made only the listings cheaper.

**Fix.** One `MULTI` parks up to 512 KiB of a chain, which is 256 small notices. Each is stored as before, so gateways of `edbca18c` can share the outbox.

**Not chosen.** `SESSION.ATOMIC` takes 48 at most, fails as a whole when one event has come again, and gives the notices an owner, so that older gateways could not delete them.

| 6,000 writes at about 350 a second, on three shared cores | the sound callback's median lag, in three alternate runs | its longest |
|---|---|---|
| `edbca18c` | 11.4, 11.3 and 6.8 s | 14.1 s |
| with the fix | 0.21, 0.21 and 0.20 s | 0.32 s |

The loss at 2,000 a second was not reproduced, before or after.

**Cost.** A full store now refuses such a run of notices as a whole. Each is reported as lost, as before.

**Test.** `udsf.TestALongChainIsParkedInAFewRounds`. It took 656 calls before the fix.

## What is still open

A second reader (a model) ran `journal/scripts/clients/a-dead-callbacks-long-lane-costs-another-its-notices.py` of `edbca18c` after this fix, on three cores of a very busy machine.
It parks 10,000 notices for a dead callback, and then writes 80 records a second, most of 34 KB. The sound callback lost 1,097 and 3,111 of 4,800 as `missed`, in two runs. With the first callback working it lost none, and its median lag was 0.1 s.
A third run, at half the machine's load, lost none, but one notice came 13.4 s late. `edbca18c`, run once just before that, lost none, and its longest lag was 0.3 s. **So this may be a regression.** The runs were too few, and the load too uneven, to say.

The cause was not proved. Each page of events waits for a search of the long lane, and for a survey of it if the last is 3 s old, while each retry lists it twice. At that rate the feed's 32 MiB last about 13 s.
The script is not among those of open bugs, since it may well pass on a calm machine.
