# Nine proofs that were read again
<!-- topic: finding what is wrong -->

Each of these was offered as a proof that no fix could remove a bug. A second reader (a model) then looked for a design that would, and that breaks none of the five promises and changes no other program. A cost or a policy counted as no proof.
Each proof is as it was written, but for its tests' names, and is followed by that verdict. The parts that stand are in [the limits](../docs/limits.md), and the rest stay [known issues](../docs/known-issues.md). Of the designs below, only [the copying of bars](bugs/a-lossy-recover-lifted-a-bar.md) was built.

## Three fast clocks

In one run three clocks, the leader's among them, jump an hour ahead. In the other all five were an hour slow, and those three are corrected. Every voter sees the same in both, and so does any client or witness whose clock is wrong in the second run.
The group must go by the three in the second, or two wrong clocks would stop every timer. So it is early in the first. A group could wait for all five clocks instead, which one dead voter would stop, and which five fast clocks would still beat.
Test: `TestOpenBugThreeFastClocksEndSessionsEarly`.

This does not cover a leader's fast monotonic clock. Its followers could outvote it, so that is a bug.

**Verdict: it stands only if every clock is ahead.** In the first run two voters answer with the right time. A group could go by the slowest clock that answers, or wait whenever they disagree, and a dead voter would stop neither rule. Timers would then be late in the second run, which promise 5 allows.
So three fast clocks stay a bug, and [a fleet with no right clock](../docs/limits.md#clocks-that-are-all-wrong-or-all-off) is a limit.

## A TTL after an outage

In one run all voters are off for an hour. In the other they restart at once, and their wall clocks have been set an hour ahead. They see the same in both, and a TTL must not end early in the second. So it is an hour late in the first.
This holds while TTLs are promised not to depend on wall clocks. A timer with `EXPIRE` makes the other choice. Test: `TestASessionExpiresLateAndNeverEarly`.

**Verdict: it stands only if every machine was off.** An early end deletes a saved session, so there the late one is the safe choice. But the two runs differ if any monotonic clock ran on: that of voters with no leader, of a witness, or of a kernel whose voter restarted. A new leader could ask those how long the outage was.
Most outages are of that kind, and they stay a bug, which `TestOpenBugATTLStandsStillWhileVotersRunWithoutALeader` shows.

## An operator's false word

`recover --not-restored` is needed only where [three shared hosts that crashed look like three that were restored](proofs-of-the-limits.md#a-crash-of-three-shared-hosts). The command and the word are the same in both of those runs. It must keep the records in the first, or it has no use, and so it keeps them in the second.
`migrate` asks for a word only where no record and no mark would show a restored disk. In one run the group stopped at some instant, and in the other its disks were put back to it. They have the same bytes, and the group must be opened in the first.
Without the flags the loss is the same. The writes are on no disk, and all that changes is whether clients are told that they may be lost.
Tests: `TestOpenBugAFalseWordOnSharedHostsLosesWrites` and `TestOpenBugAMigrationOnRestoredDisksLosesWrites`.

**Verdict: it does not stand.** The writes are gone by any design, but the bug is that the loss is hidden. Without the flag, `recover` restarts the groups in both runs, and tells clients of a possible loss. `migrate` could do the same where it now asks.
That the flag would have no use is a cost. This differs from a witness that is wrongly named as dead, where nothing could restart the group without the word.

## A zone that was allowed three voters

Such a layout is one in which a write may be saved while the other zones are cut off. Cut them off, save a write, and destroy the zone: no disk that is left has seen it. To wait for another zone is the default, and the settings exist to waive that.
Test: `TestOpenBugAZoneWithThreeVotersTakesSavedWritesWithIt`.

**Verdict: it does not stand.** It assumes what it should show, that such a write must be saved. Muster could refuse the layout, or wait for a far voter as it does in two zones. To offer the waiver is a policy.

## What a loss takes back

A delete and a bar are writes. In one run they were made and then lost, with every disk that had them. In the other the lost entries were other writes. The recovery finds the same disks in both, and a record has a bounded size, so for some two such runs it finds the same records. It must keep the session, and let the owner write, in the second.
It could drop every session and bar every owner, which is to recover nothing.
Tests: `TestALossyRecoverBringsBackADeletedSession`, `TestASalvageBringsBackADeletedSession` and `TestOpenBugALossyRecoverUndoesABar`.

A stock client that wrote before the loss reconnects with the same bytes as one that has just started. The group must serve the second, so it cannot tell only the first. It could give every new connection one error for ever, which libraries retry or treat as fatal.

**Verdict: it stands for deletes and for stock clients, and not for bars.** A larger record is only one more copy of the delete, which can be lost too. To drop the session would lose a saved write in the second run. And an error that every client gets reports nothing: a library would have to remember what it had seen, as the Go client does.
But an owner is barred in every group, so a recovery could copy the bars of an intact one. Bars are also few, so a record could list them, or say that one was lost. They stay a bug.

## A record that is lost while its group is down

In one run the group stops, and witness 0 loses its record. In the other, witness 1 is cut off at that instant, the group saves writes with receipts from witness 0 alone, its disks are put back, and witness 0 loses its record.
The disks and witness 1 are the same in both, and promise 5 forbids a restart in the second. Only a receipt from both witnesses for each write would tell them apart, and then either witness could stop the group.
Test: `TestOpenBugAGroupThatIsDownWhenARecordIsLostLatches`.

**Verdict: it does not stand.** It names a fix and its cost, and that is not the only one. With three witnesses, and receipts from any two, no single witness could stop the group. Any two that kept their records would include the latest, so the first run could restart.

## A move to a group that does not answer

The source has sent its parcel, and hears nothing. In one run the target died before it arrived. In the other the target has installed it, has saved writes, and is cut off together with its witnesses. The source sees the same in both, and must not serve the hash slots in the second. Any further message before the target serves only moves that moment.
This covers only the time after the source has sent its last piece. Before that a move could be cancelled, at the price of a new rule, and that part stays a bug.
Test: `TestOpenBugAMoveToADeadGroupCannotBeTakenBack`.

**Verdict: it does not reach the bug.** It needs the target's witnesses to be silent too. While they answer, they show whether the target has saved anything, and the source could record the cancellation there first. The test's target has seen no session at all.
What the proof covers is a group that may have served and is now down, which is no fault of the move.

## A pipeline that is written before any of it is read

Until the client reads, the voter must keep each command or its reply, and the client may write any number. So any bound on memory is passed by some pipeline, and the voter must then refuse it, wait for ever, or be killed. A disk would only raise the bound.
Test: `TestOpenBugAPipelineBeyondTheMemoryForClientsIsCut`.

**Verdict: it stands for some bound, and not for this one.** [A pipeline that no memory or disk could hold](../docs/limits.md#a-pipeline-that-is-never-read) is a limit. That one of about 100 MiB is cut on a machine with room to spare is a choice of ours, and stays a bug.

## A library that stays with a frozen leader

A library that waits for a reply from a frozen process, and asks nobody else, gets no byte from the fleet. So nothing that the other voters do can move it, and only its own timeouts and its reloading of the map do. The proxy avoids that by being the one that it waits for.
Test: `TestOpenBugAStockLibraryStaysWithAFrozenLeader`.

**Verdict: it does not stand.** It looks only at the other voters. The test freezes just the process, and `muster up` on its host could kill it, or a small process in front of it could reset its connections, which libraries do act on.
A whole machine that is silent is harder. But where the network lets another take its address over, that one can reset them too. A proof would have to leave out both.
