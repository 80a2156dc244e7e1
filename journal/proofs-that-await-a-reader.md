# Proofs that nobody else has checked yet
<!-- topic: finding what is wrong -->

We believe that no fix could remove these. Each stays among [the known issues](../docs/known-issues.md) until a second reader has checked it, and then joins [the proofs of the limits](proofs-of-the-limits.md).

## Three fast clocks

In one run three clocks, the leader's among them, jump an hour ahead. In the other all five were an hour slow, and those three are corrected. Every voter sees the same in both, and so does any client or witness whose clock is wrong in the second run.
The group must go by the three in the second, or two wrong clocks would stop every timer. So it is early in the first. A group could wait for all five clocks instead, which one dead voter would stop, and which five fast clocks would still beat.
Test: `TestOpenBugThreeFastClocksEndSessionsEarly`.

This does not cover a leader's fast monotonic clock. Its followers could outvote it, so that is a bug.

## A TTL after an outage

In one run all voters are off for an hour. In the other they restart at once, and their wall clocks have been set an hour ahead. They see the same in both, and a TTL must not end early in the second. So it is an hour late in the first.
This holds while TTLs are promised not to depend on wall clocks. A timer with `EXPIRE` makes the other choice. Test: `TestASessionExpiresLateAndNeverEarly`.

## An operator's false word

`recover --not-restored` is needed only where [three shared hosts that crashed look like three that were restored](proofs-of-the-limits.md#a-crash-of-three-shared-hosts). The command and the word are the same in both of those runs. It must keep the records in the first, or it has no use, and so it keeps them in the second.
`migrate` asks for a word only where no record and no mark would show a restored disk. In one run the group stopped at some instant, and in the other its disks were put back to it. They have the same bytes, and the group must be opened in the first.
Without the flags the loss is the same. The writes are on no disk, and all that changes is whether clients are told that they may be lost.
Tests: `TestOpenBugAFalseWordOnSharedHostsLosesWrites` and `TestOpenBugAMigrationOnRestoredDisksLosesWrites`.

## A zone that was allowed three voters

Such a layout is one in which a write may be saved while the other zones are cut off. Cut them off, save a write, and destroy the zone: no disk that is left has seen it. To wait for another zone is the default, and the settings exist to waive that.
Test: `TestOpenBugAZoneWithThreeVotersTakesSavedWritesWithIt`.

## What a loss takes back

A delete and a bar are writes. In one run they were made and then lost, with every disk that had them. In the other the lost entries were other writes. The recovery finds the same disks in both, and a record has a bounded size, so for some two such runs it finds the same records. It must keep the session, and let the owner write, in the second.
It could drop every session and bar every owner, which is to recover nothing.
Tests: `TestOpenBugALossyRecoverUndoesDeletesAndBarsUnnoticed` and `TestOpenBugASalvageBringsBackADeletedSession`.

A stock client that wrote before the loss reconnects with the same bytes as one that has just started. The group must serve the second, so it cannot tell only the first. It could give every new connection one error for ever, which libraries retry or treat as fatal.

## A record that is lost while its group is down

In one run the group stops, and witness 0 loses its record. In the other, witness 1 is cut off at that instant, the group saves writes with receipts from witness 0 alone, its disks are put back, and witness 0 loses its record.
The disks and witness 1 are the same in both, and promise 5 forbids a restart in the second. Only a receipt from both witnesses for each write would tell them apart, and then either witness could stop the group.
Test: `TestOpenBugAGroupThatIsDownWhenARecordIsLostLatches`.

## A move to a group that does not answer

The source has sent its parcel, and hears nothing. In one run the target died before it arrived. In the other the target has installed it, has saved writes, and is cut off together with its witnesses. The source sees the same in both, and must not serve the hash slots in the second. Any further message before the target serves only moves that moment.
This covers only the time after the source has sent its last piece. Before that a move could be cancelled, at the price of a new rule, and that part stays a bug.
Test: `TestOpenBugAMoveToADeadGroupCannotBeTakenBack`.

## A pipeline that is written before any of it is read

Until the client reads, the voter must keep each command or its reply, and the client may write any number. So any bound on memory is passed by some pipeline, and the voter must then refuse it, wait for ever, or be killed. A disk would only raise the bound.
Test: `TestOpenBugAPipelineBeyondTheMemoryForClientsIsCut`.

## A library that stays with a frozen leader

A library that waits for a reply from a frozen process, and asks nobody else, gets no byte from the fleet. So nothing that the other voters do can move it, and only its own timeouts and its reloading of the map do. The proxy avoids that by being the one that it waits for.
Test: `TestOpenBugAStockLibraryStaysWithAFrozenLeader`.
