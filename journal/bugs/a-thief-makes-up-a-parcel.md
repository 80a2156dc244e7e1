# A thief could make up a parcel

**Found by** [reading the code](five-suspected-faults-that-have-no-fix-yet.md).

**How it showed.** With a copy of a source voter's folder, taken during a move, a thief has the group's key and the signed order. It sent the target an empty parcel ahead of the real one, and the move finished without its sessions.

**Cause.** The target trusted the group's key, which is on five disks. The source already demanded a seat of the target, but not the other way round.

| option | result |
|---|---|
| sign each batch with the boot key | the target would still have to ask the source's other voters whose key is seated |
| ask each of the source's five voters in turn | a dead one costs a timeout, which is as long as the sender waits |
| ask at an address that the sender gives | the sender could make a voter dial anything |
| **ask the slot that the sender names, at its address in the routing map** | chosen |

**Fix.** Before it stages a batch, the target asks whether that voter is sending these bytes, by their SHA-256, over a connection that proves a seat.
A voter of `edbca18c` does not know the question. Below feature level 7 its refusal counts as a yes, so that a move which meets an upgrade ends. Only a seated process can give that refusal.

**Cost.** One more round trip and two hashes for each batch, which were not timed. The target must reach the source's HTTP port. Without TLS no seat can be proved, as before.

**Tests.** `TestATargetRefusesAParcelThatNoSeatedVoterIsSending` replaces the simulator's open bug, since the simulator has no HTTP. `TestAParcelOfTheLastReleaseReachesAnUpgradedGroup` has the old source.
