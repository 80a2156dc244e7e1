# A leader that had slept still called a voter's own damaged disk superseded

**How it showed.** A second reader tried two more cases against [the fix for a deposed leader](bug-a-deposed-leader-calls-a-voters-own-disk-superseded.md), in the simulator. In each a voter restarted with a damaged log, and heard only a leader that had just woken.
It said that it was refused, stored that refusal, and advised `muster replace`. In one the leader had slept through an election and the refusal of two copies of that voter. In the other it had slept through a `recover`.

**Cause.** The manifest recorded a term only when its voter was seated, though a second reseal also drops the seal that an old leader knows. And a claimant took its own era only from its log, so with a damaged one it believed a leader of any era.

**Fix.** A reseal records the last entry applied, in the same write. A claimant whose log shows no era takes it from the manifests, and then treats a leader of another era [as any claimant does](bug-a-deposed-leader-condemns-recovered-disks.md).

**Cost.** A damaged disk from before a roll call is refused one claim later, and only if it can reach three voters. No format has changed.
By reading, a voter still believes the first of those leaders if it had applied no entry of the later term by its second reseal.

**Tests.** `sim.TestALeaderThatSleptThroughTwoResealsCallsNoVotersOwnDamagedStorageSuperseded` and `sim.TestALeaderThatARecoverHasDeposedCondemnsNoDamagedDisk`. Each fails without its half of the fix.
