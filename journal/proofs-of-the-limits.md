# Why the limits cannot be removed
<!-- topic: finding what is wrong -->

Each of [the limits](../docs/limits.md) was once an open bug. It became a limit only with a test and a proof: two runs that look the same to whoever must decide, and that need different decisions. These are the proofs.

## Witnesses that go back too

In one run every disk is put back to an earlier instant. In the other the power failed at that instant, or the three had shut down. All processes find the same bytes, and promise 4 requires a restart in the second run. The two seconds are timeouts: shorter ones would narrow that gap, but not close it. Such a client sends the same bytes in both, and any word from the later witnesses can be cut off.
Test: `TestARollbackOfAGroupWithItsWitnessesLooksLikeAPowerCut`.

## A dark host or zone

Part the voters into X, Y and Z: two hosts, one and two, or else the three zones. The witness must serve while Z is down, and must lose nothing if X is restored. In one run X and Y give a receipt while Z is down. Then the power fails, X and the groups' disks are restored to the instant at which Z went down, and Y stays dark. In the other the power fails at that instant, and Y stays dark. X and Z find the same bytes in both, and must not restart in the first.
Tests: `TestAWitnessWaitsForDarkSlotsThatAloneShowARollback` and `TestOneHonestDiskOfAWitnessShowsARollback`.

## Three voters at new addresses

In one run three voters are killed, and their volumes start at new addresses. In the other they are cut off from everything at that instant, and copies start there. Every process that the five can reach sees the same in both.
So a group that restarts in the first restarts in the second, where the originals are a quorum that no entry has retired. They go on voting and committing, so two processes count for each of three slots at once, against promise 3. A lease could stop them only by trusting their clocks. And this is both a loss of the majority and an ambiguous replacement, for which promise 5 demands a latch.
One copy of a silent voter differs: there a quorum retires the original before the copy counts. In a witness the second run also forks saved writes. In a data group it loses none, which is why `fenced` can be offered.
Test: `TestThreeVotersThatLeaveSilentAddressesNeedAnOperator`. [Its readers](bugs/a-restart-on-its-own-disk-needs-help.md) did not all agree.

## Voters that all take new names at once

Take one run for each set of addresses that the others could have moved to. A process has the same files in all, and nothing answers at any address in those. Test: `TestAGroupAndItsWitnessThatAllMoveAtOnceMeetOnlyByTheFile`.

## A crash of three shared hosts

Two hosts are cut off, or down. In one run the other three save a write, and are put back to a moment before it. In the other they crash at that moment. All processes see the same, and promise 5 forbids a restart in the first run.
Test: `TestAQuickSwapOfThreeSharedHostsLatches`.

## A log's last second, after a power cut

In one run the disks lose all that followed their last synced [stamp](../docs/internals/storage.md). In the other the power failed just after that stamp, or tore it. The bytes are the same, and promise 4 requires a restart in the second run. A stamp that is synced before every receipt would only move this: the disks could lose it along with the record.
Test: `TestALogThatLosesWhatFollowedItsSyncedStampPassesForSound`.

## A copy of a silent voter

In one run the voter's machine is frozen or cut off, and a copy of its disk starts elsewhere. In the other its machine loses power at that instant, and its own volume starts there.
Every running process sees the same disk and the same silence, and promise 4 requires a seat in the second run. Test: `TestACopyOfASilentVoterBecomesReady`.
A process that alone is paused is told by its open port, and [gets a minute](bugs/a-copy-displaces-a-paused-voter.md). Any finite wait leaves the limit: until it wakes, it looks like one that has hung for good, whose own volume must be seated.

## Undated IDs

In one run the ID was applied and then lost. In the other it was never sent. The group has the same state in both, and receives the same bytes. In the second it must apply the write.
It could refuse both for one window after a loss, which was built, and dropped for its outage. That only postpones the same decision, since a program repeats a refused write. No rule can give the first reply, which was lost.
An ID that was forgotten is the same case: a group's memory is bounded, so some two sets of past IDs leave the same state, and an ID that is in just one of them is a repeat there and new in the other.
A second reader (a model) added that half, and found that the proof holds for as long as undated IDs are accepted at all, which Nudsf's standard requires.
Test: `TestAProgramsOwnUndatedIDCountsAsNewAfterALossyRecover`.

## A failure that a loss voids

The surviving log ends with the first attempt. In one run that entry committed, and its client was answered. In the other it was overwritten, and the repeat failed. All later entries are lost in both, so the founder sees the same, and must keep the saved write of the first run.
Test: `TestALossyRecoverVoidsTheFailureOfARepeat`.

## A delete that a loss takes back

In one run the lost entries had the delete, and in the other they did not. [The recovery finds the same in both](proofs-that-were-read-again.md#what-a-loss-takes-back), and must keep the session in the second.

## A witness wrongly named as dead

In one run the witness is destroyed with three of the group's voters. In the other they are all cut off. The command and all that it can reach see the same in both, and must restart the group in the first.
Test: `TestAWitnessThatIsWronglyNamedAsDeadLetsTwoErasAnswer`.

## Two zones

In one run the other zone is destroyed. In the other it is only cut off, and this zone is destroyed a moment later. Until then this zone sees the same in both. So if it went on by itself in the first, the second would lose a saved write with just one zone.
Nor can a command tell those runs apart, so whatever lets each zone go on in the first lets both go on across a cut.
Test: `TestTheLargerOfTwoZonesSavesNoWriteThatTheSmallerHasNotHeardOf`.

## A restored witness beside a zone that was given up

In one run the second zone is given up, and some of the first zone's disks are put back to the cut. In the other the power failed at the cut. [The proof](bugs/heirs-brought-a-zone-that-was-given-up-back.md#what-is-left) says which disks that takes. A tester (a model) checked it.
Test: the case "most of the first site is copied, a witness's disk too" of `TestMutants` in `spec`.

## Disks that turn up after their loss was confirmed

In one run a client has been told that a lost session does not exist, and has acted on that. In the other nobody asked. A read leaves no trace, so the disks and records are the same in both, and promise 2 forbids the session's return in the first. Its aliases may also have gone to other sessions.
Test: `TestAGroupThatWasNamedAsDeadYieldsTheHashSlotsThatAnotherHasServed`.

## A trial's last leader

Two histories began from the same disks, and five disks of one meet the last leader of the other. Only the operator knows which is the trial. If the five are the copies, a restart loses what that leader has saved.
Test: `TestTheLastLeaderOfALaterTrialLatchesAnHonestRestart`.

## A fleet of which nothing is left

Such a fleet has the same bytes as a new one. Test: `TestAFleetOfWhichNothingIsLeftIsFormedAsNew`.
The limit once also had `muster up`, which forms such a fleet on any day. A second reader (a model) found that the proof does not reach that. It shows that an order to form must be obeyed, and `up` has been given none. It could ask, or go by the files' age as `form` does. It [now goes by their age](bugs/up-formed-a-forgotten-fleet.md).

## Slow clocks beside a dead voter

In one run all five clocks are fast, a voter dies, and two followers' are corrected. In the other all five are right, a voter dies, and two followers' go slow. The leader sees the same in both, so a timer that is on time in the second is early in the first, and deletes a live session.
So [the timer is late in both](bugs/a-dead-voters-clock-deleted-live-sessions.md). A second reader (a model) has checked that no rule within the group is on time in one and never early in the other.

## Clocks that are all wrong, or all off

A fleet whose clocks are all an hour ahead sees what a right one sees an hour later. One that was off for an hour sees [what it would after a reboot with such clocks](proofs-that-were-read-again.md#a-ttl-after-an-outage).

## Clocks that were ahead for minutes

In one run the clocks leap ahead wrongly, and in the other slow ones are corrected. The group sees the same in both, so it accepts the IDs, and in bounded memory it must forget them. When that date comes, a repeat and a new ID look the same.
Test: `TestABirthThatIsForgottenBeforeClocksAreCorrectedRefusesNewIDs`.

## A fast clock that no record remembers

In one run voters with fast clocks saved a write, and every trace of it is gone. In the other it never did. The recovery sees the same in both.
Test: `TestARecoverWithNoRecordLeavesOutTheIDsThatAFastLeaderAccepted`.

## A new consumer after the names are lost

In one run the consumer subscribed, and was lost. In the other it is new. No disk and no record has its name in either, so the group has the same state in both, and must tell it in the first. A count of subscriptions does not help, since a trial's log can have as many others.
Test: `TestARestoreOfAnotherFormationsBackupTellsEveryNewConsumer`.

## A plain scan across thousands of resizes

A cursor has 53 bits, so that JavaScript can hold it, and 26 are the row. So among 2^27 + 1 maps, two give the same cursor. Test: `TestAPlainScansCursorFitsAgainOnceAllItsBitsHaveWrapped`.

## A scan of groups one by one

Keys move from A to B between a scan of B and a scan of A. In one run those are one client's pass over the fleet. In the other they are two unrelated scans, each of which must be answered. The bytes are the same.
Test: `TestAScanSurvivesANewLeaderAndFailsAcrossAMove`.

## Aliases after a recovery, while another group is down

In one run a lost write had reserved the alias for a session of the group that is down. In the other it had not. Every group that answers is the same in both, and the right answers differ.
Test: `TestARecoveredGroupRefusesAliasesWhileAnyOtherGroupIsDown`.

## `watch` from a client with no name

A connection breaks after `watch`. go-redis 8 gives up, and later sends an unrelated transaction. A nameless ioredis sends the one that needed the watch, which would lose an update.
[Recordings of the two](bugs/a-sound-client-is-refused-its-watch.md) are the same, byte for byte, so some sound command must be refused. Test: `TestASoundClientThatGivesNoNameIsRefusedItsWatch`.

## A hash slot that comes back

In one run a client has read `MOVED` for its first write, has made that write elsewhere, and sends a second. In the other it is still writing a pipeline of the two. The voter sees the same bytes, and in the second run must not apply the second write.
So it [can never serve](bugs/a-pipeline-lost-its-order-when-its-hash-slot-arrived.md#why-the-connection-must-end) that hash slot on that connection, and what the library makes of a refusal or a closed connection is up to the library. Test: `TestAPipelineKeepsItsOrderWhenItsHashSlotArrives`.

## A pipeline that is never read

[Some pipeline passes any bound](proofs-that-were-read-again.md#a-pipeline-that-is-written-before-any-of-it-is-read) on memory and disk.

## Two pools of integers

A pool is deleted while a session has its 1, and another is created with the same range. In one run both count tunnels, and in the other the second counts something else, and must start. [The commands are the same](bugs/one-address-goes-to-two-sessions.md#a-second-reading).
Test: `TestASecondPoolOfIntegersGivesANumberThatWasTakenFromTheFirst`.

## A fenced owner that gives no name

For each command that such an owner can still send, a healthy program that follows the manual [sends the same bytes in the same state](bugs/a-fenced-owner-that-names-nobody-overwrites-its-heir.md#what-is-left-and-its-proof), perhaps through the same proxy.
Test: `TestAFencedOwnerThatGivesNoNamePassesForAnother`.

## A hang-up that is still crossing a network

In one run a write was sent before another connection's, and delayed. In the other it was sent after that one's `OK`. The proxy [gets the same bytes at the same times](bugs/a-hang-up-was-hidden-behind-a-long-pipeline.md#what-is-left-and-why-no-fix-exists), and in the second run must apply it last.
Test: `TestAHangUpThatHasYetToArriveIsOvertaken`.

## A password that is sent

The client sees the same handshake from the thief as from the voter, and a voter sees the same `AUTH` from the thief as from the client. Test: `TestAStockClientGivesAnImpostorItsPasswordButNothingOfItsCertificate`.

## A thief with a seat

In one run a voter is rebuilt on an empty disk, is elected, and passes on a client's delete. In the other a thief does the same with no client.
Redis clients do not sign their commands, so followers get the same bytes in both, and must apply them in the first. To ask an operator before each rebuild would stop only a thief that has the certificate and not the disk. With both it looks like a restart, which promise 4 must seat. Test: `TestASeatedThiefDeletesASessionThatNoClientDeleted`.

## A false fork

In one run a group has forked, and one voter of the other side is left. In the other a thief has that voter's certificate and a copy of its disk, and there was no fork. The thief can send every byte that the survivor can, and promise 5 demands a latch in the first run.
In a witness that release 5 formed, the survivor may have started from a snapshot of that time, which holds no pass. It then has nothing to show but its certificate, so that is all that the thief needs.
Test: `TestOneCertificateLatchesAWitnessWithoutAPass`. [A second reader](what-thieves-keep.md) checked this and the last.
