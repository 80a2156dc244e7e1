# A fork's one survivor and a thief looked alike

**Found by** an independent reader of the journal and the documents (a model). Each case was then shown in the simulator.

| how it showed | now |
|---|---|
| A data group had forked, since its witnesses were rolled back. The other side's one survivor was ignored, and the group served on without that side's writes | One slot's word of a fork is enough if it has a proof |
| One certificate latched a witness with a false fork | Without a proof that takes two slots |
| One forged refusal latched a witness's restart | Likewise |
| A false report that a tail does not decrypt kept a data group from restarting | It is ignored without a proof |
| A thief called the roll of a group that had lost its majority, and the others installed its invented log | A promiser of an automatic roll call refuses a founding that lacks its own log's pass |

**Cause.** A peer showed only its certificate, so each rule had to choose between missing a loss and believing a thief.

**Fix.** A survivor has had one of the group's disks, which hold the pass. So those messages carry a *proof*, an HMAC of the sender's boot key under the pass. A witness gets a pass when it is founded on no log.

**Not chosen.** Two slots' signatures on each founding would have to outlast the rotation of an authority.
A witness that an earlier release formed could be given a pass later. But a fork from its earlier snapshots would then have no proof, and one survivor of that would be missed. So such a witness still believes any one slot.

**What is still open.** A thief can hold up a restart. Proofs cannot stop that, since an honest process on an empty disk has none, and a thief can pose as one and then break each promise. It can also plant a record at a witness that has no pass to compare with. Neither loses a write in its test. A fix for each was tried, and taken back:

| attempt | result |
|---|---|
| A survey believes "there is a leader" only with a proof | That test's lie stopped working. But a thief that says that it is busy, or that its disk is empty, still kept four sound voters from restarting |
| A witness accepts a Create beside a record with another pass | The group got its true record. But a thief could then add a false one at any time, which a founder might prefer, and `TestOneCertificateChangesNoRecord` failed |

A second reader [sees other fixes for both](../what-thieves-keep.md).

**Cost.** A new field in five messages, which older builds ignore. A proof is demanded only while all five voters' builds send them. With a disk as well as a certificate, a thief can now latch a data group, which it could already stop.

**Test.** `TestErasThatRolledBackWitnessesHaveForkedLatchWhenTheyMeet`, `TestOneCertificateLatchesNoWitnessWithAFalseFork`, `TestOneForgedRefusalLatchesNoRestartOfAWitness`, `TestAFalseReportOfAnUnreadableTailLatchesNoRestart` and `TestAnAutomaticRollCallInstallsNoInventedLog`. Each has a mutant.
