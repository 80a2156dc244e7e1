# A host collected the certificates of several slots

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** A `rebalance` moved slot 0 off a host, and made that host the heir of slot 2. Two empty processes, started from a copy of that one folder, took both slots once their voters were stopped.

**Cause.** Only `host revoke` ended a certificate. A move dropped it from the bundle, but the host's folder, its join file and its snapshots kept it.

**Fix.** `hosts.json` lists each host's former slots, and voters and commands refuse its certificates for those. The list names a host and a slot, and not a certificate, so it covers those from before a rotation. A slot that is given back leaves the list.
A slot is only noted at first. Each change then asks the fleet, and withdraws the certificate once the slot's voter serves with another host's. Until then that host is not made an heir in that group. A host deletes a file that is withdrawn.

**Not chosen.**

| design | why not |
|---|---|
| withdraw whatever a change drops | a voter keeps its slot after an edit of its address, and so does a stand-in that `site return` is recalling. Both would be cut off |
| go by the voter's address | a voter that is restarted under a new name keeps its old certificate |
| raise the host's generation | its other voters would be refused until it had taken the change |
| go by `fleet.toml` alone | a voter with an old file would refuse every voter that had moved since |

The first version let such a host be heir of its own former slot. After `host remove --gone` in a power cut, a witness's roll call then waited for the dead host, which `TestADeadHostIsRemovedAfterAPowerCutInTheMiddleOfAMove` showed.

**Cost.** A change that drops a certificate looks at its group first. Nothing is withdrawn until `upgrade --finish`, since release 7 could give a slot back and leave it listed.

A voter with the latest files now refuses a restored witness on its former hosts in the handshake, before [the guard](old-snapshots-serve-old-data.md) is asked, and logs that. The guard remains for what release 7 parted.

**What is left.** A certificate that release 7 dropped is on no list, and takes `rotate authority`. After an edit, an outage or a shrink, one lasts until the next change at which its slot is served.
An heir's host can be given another slot's second home, and then has both until that move ends or the stand-in's site returns. The heir may be voting, so it cannot be dropped first.

**The lead on `host revoke`** was wrong. `RevokeHost` counts homes, but the command first calls `CheckRevocation`, which counts the roster's seats, and so the heirs that serve.

**Tests.** `TestACertificateStopsWorkingOnceItsHostHasGivenTheSlotUp`, `TestAHostIsNoHeirWhileItMayStillHoldASlot`, `TestAMergeKeepsACertificateWithdrawn` and `TestASlotHasLeftAHostOnlyOnceItIsServedWithAnothersCertificate`.
