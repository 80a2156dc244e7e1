# One record's notices were lost at a twelfth of the stated room

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A callback failed for 4 s while one record of 100 kB was written 40 times. The last 19 notices were lost as `full`, though the host was promised 24 MiB.

**Cause.** A chain lives in one lane, and each lane had 4 MiB of its own, of which a host got half.

**Fix.** The lanes share one room. A gateway that has notices to park measures every lane, at most once a second. A host counts for at most half, so the others do not pay if several gateways overfill its share.

**Cost.** One record's notices are parked one after another, so a burst of 10,000 held up its group's feed for 34 s, where dropping most took 3 s. Those listings, while a callback fails. One group may have to hold all of a host's share. A gateway of `85a9e87a` takes a lane of over 4 MiB for full.

**What failed.** At first each page still listed its lane, which could now be twelve times as long. A tester of the fix (a model) parked 10,000 notices of one record, and the feed fell so far behind that a sound callback lost 2,115 of 4,800. A page now parks by the sizes that are known, and the lanes are listed in the background.

**Test.** `TestALaneThatHasRoomIsNotListedForEachPage`, `TestOneChainMayUseAllOfItsHostsRoomAndNoMore`.
