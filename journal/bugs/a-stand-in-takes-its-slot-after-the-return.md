# A stand-in takes its slot after the return

**Found by** CI, in one run of `TestAWitnessWithTwoCurrentDisksIsNotRestarted`, before any release had it.

**How it showed.** After `site return`, two witnesses' slots were held by stand-ins that `fleet.toml` no longer listed, and the voters at home were refused.

**Cause.** `site lose` wakes a stand-in by giving it an order to take the slot, which it keeps until its witness has a leader. That command failed, and the zone then came back. The witness restarted on its own disks, and the old order
replaced the voter 0.3 s later. `site return` asked only whether each home served, and must have looked in between.

**Fix.** A return also waits until no stand-in is asking for its slot. One that wins is then relieved like any other.

**Test.** `TestAReturnWaitsForAStandInThatMayYetTakeItsSlot`.
