# The outside check and three shared hosts

The scenario `hosts` ends with one machine dead and one frozen, while the other three go through a rotation of every key. In half of its runs it then killed those three, and demanded that the fleet come back unaided.
Its witnesses share those hosts, so that has been [a limit](../../docs/limits.md#a-crash-of-three-shared-hosts) since release 7: the witnesses must latch. Nobody had run the scenario since. With seed 8401 it reported promises 4, 94 and 101, and no lost write.

The three machines now do one of three things.

| they | it demands |
|---|---|
| go on | what it did before |
| shut down with SIGTERM, and start | what it demanded after the crash: all voters are ready, with no operator |
| crash, and start | that every voter of both witnesses latches for that reason, and that no data voter is ready or gives a result meanwhile. One `recover --all --not-restored` must list no loss, and succeed at its first try. All voters must then be ready with no further command |

No loss is excused in its record. Each of the two new ways was forced once, and passed.

**Second reading** (another model): weaker for liveness after the crash, by just the proven limit, and stricter for safety, since the latch is now required. The judge applies the ban to each address, so it covers every group. Each way comes in only a third of the runs.
