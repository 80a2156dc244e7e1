# Heirs brought a zone that was given up back

**Found by** an independent tester (a model), who set out to break [the rule for such zones](../given-up-zones.md).

**How it showed.** The second of two zones was cut off and given up, and the link was mended during a power cut in the first.

- Two idle witness hosts booted first, with one data host on a restored disk. The old witness seated their heirs, and the fleet served old data, and later latched as forked.
- So it did beside two restored data disks and a witness's host that had been off, and marked lost, since before the take-over.
- With no take-over, a group waited for two data hosts and a witness's host in the first zone, and `site lose` of those did not end the wait.

**Cause.** The rule went by addresses. But the second zone has the witness's quorum, so it can seat an empty process in the first, which knows nothing of `site lose`. Nor does a host that was lost before it.

**Fix.** A witness's leader or roll call marks such a process as unvouched in the roster, unless an operator named it, and a restart on its disk keeps the mark.
The leader clears it once it has given a receipt, since no group serves beside a witness that was given up. An idle group asks for one every ten seconds. A host that is marked lost neither counts nor is waited for.
The mark and its clearing are fields that release 7 ignores, so they need no feature level.

Two other designs were rejected by reading.

- The leader could refuse to seat the process. A roll call would still seat it, and the witness would go without a voter that it could have had.
- The other voter in the first zone could vouch, as the tester suggested. One restored disk of the witness's would then count twice, beside an heir.

**Cost.** If both of a witness's disks in the first zone are replaced while its groups are stopped, those wait until an operator has recovered one with `muster recover --group`. To the second zone, that looks just like the bug.

**Tests.** `TestEmptyDisksDoNotReviveAZoneThatWasGivenUp`, `TestRebuiltDisksSpeakForTheFirstZoneOnceAGroupHasHadAReceipt`, `TestAWitnessCountsTheFirstZoneUntilThatIsMarkedLost`, and `spec/twosites.pml` with `EMPTY_DISKS`.

## A host that missed the take-over
A witness's host that was off during the take-over, and that the second zone did not know to be lost, was as good as a restored one. On real processes, `site lose west` waited for that host and advised `site lose` of it, and then went on.
After a power cut, that host and two restored data hosts booted, the link was mended, and a read gave the old value.

The take-over writes to some of the witness's two disks in the first zone, and a roll call reads some. Those sets must meet, so one of them must have both.

| who needs both | cost |
|---|---|
| the roll call | one dark host keeps the fleet down after any power cut, which undoes what a sixth slot is for |
| **the take-over** | if the second zone is lost while one of those hosts is down, it takes `recover --all` with `--dead`, and the operator's word that the zone is switched off |

The second takes two faults at once, and an operator is there already. So `checkAllHear` refuses unless the latest disk of each such slot takes part, or its address answers on another disk. A mark of "lost" is no excuse, since nothing shows that the second zone has that file.
A promise is not yet the new era's log, so `checkAllHeard` lets no group go on until those voters serve.

**Tests.** `TestTheSecondZoneIsNotGivenUpWhileAWitnessVoterInTheFirstIsOff`, `TestNoGroupGoesOnAloneUntilTheFirstZonesWitnessVotersServe`, and the model with `SLEEPERS`.

## Heirs that missed the take-over
After that fix this file said that it now took a witness's disk that is restored. That was wrong, as another tester (a model) showed, three times in three, with one restored data host.
Both of the witness's hosts in the first zone were off while their heirs were seated and vouched for. The link was cut, the heirs' hosts went off, and the homes booted. The take-over saw only the homes' old rosters, and took those disks for current. Later the heirs spoke for the first zone.

**Cause.** The second zone can pass a slot on alone. So "current" in a survey of the first means only that no later disk has answered. The same holds the other way round, for old heirs beside homes that are off.

**Fix.** Two rules make the sets meet.

- `unheardPlace` refuses a take-over while any place of such a slot is silent: its home, its heir's host, or the target of a move. An idle host listens nowhere, and a refused connection may only mean that `muster up` is not running. So the take-over puts one of the witness's stand-ins there. If that answers, the host has also started any heir that has files.
- A voter at any other address does not speak for the first zone, since no take-over would look there.

| rejected, by reading | why |
|---|---|
| vouch for an heir only once the other voter has stored its seat | that voter must itself be vouched for, as the tester noted, or two heirs vouch for each other. Then both heirs stay unvouched while both homes are dead, and every power cut takes a `recover` |
| trust a voter that has run all along | it may have been cut off from the second zone while the groups were not |
| ask the data voters whom they last saw in the witness | nothing makes those in the first zone hear of a seat before it is vouched for |

A first version refused at once when that stand-in was silent. On real processes `recover --all` then had too few of the witness's processes, since the other stand-ins still stood by. Now the command asks for `site lose` of that host, as it does for a home, and refuses once they all run.

**Cost.** If the second zone is lost while one such host is down, even an idle one or a home whose heir serves, it takes `recover --all`. The rule takes a removal of such a host for the operator's word that its disks are gone.

**Tests.** `TestATakeOverHearsFromEveryPlaceWhereAWitnessVoterMayBe`, `TestAnIdleHeirsHostIsHeardThroughAStandIn`, `TestOnlyAPlaceThatATakeOverWouldAskSpeaksForTheFirstZone`, and the model with `SLEEPERS`.

## A disk that was not mounted
A witness's process starts even without its disk, since a restart needs one in every slot. So a host that answered did not show that its disk had heard. This came from reading. On real processes, two heirs' hosts then booted without the disks in their `/etc/fstab`, and `site lose` of the second zone went ahead. A home had the same hole, and so did an heir that could not start beside its host's stand-in.

**Fix.** In two zones, a witness's process reports which of that witness's disks its host lacks, and which heirs it has started. `unheardPlace` takes such a place for silent.
Holding the process back was rejected: a seated stand-in would then not restart, because of another slot's disk.

**Cost.** A take-over waits until the disk is mounted, or its line is removed, which is the operator's word that it is destroyed. A process of release 7 reports nothing. A disk that neither `/etc/fstab` nor a mount unit lists looks like one that was replaced, so its return is a restored disk, as below.

**Test.** `TestAHostIsNotHeardWithoutItsDisksOfTheWitness`.

**A second reader (a model) found that last case no limit,** so it is a known issue. The proof below needs a restart that promise 4 demands, and no promise demands this take-over. It could refuse any empty process in a place that has had a disk, or one of release 7, until an operator says that the disk is destroyed.
The witness's roster or a note in the host's folder would show that, with no list of mounts. That was not built. Test: `TestOpenBugAHostIsHeardWithoutADiskThatNothingLists`.

## What is left
A witness's disk that is restored, beside restored data disks, is [a limit](../../docs/limits.md#a-restored-witness-beside-a-zone-that-was-given-up). That tester checked this proof, and found it sound.

Call the first zone's data hosts D1 to D3, and the witness's U1 and U2. The link is cut at time t.

- In one run the second zone is given up, and the first saves a write. The power fails there, U1 and some data hosts are put back to t, the others stay dark, and the link is mended.
- In the other the power fails at t, the same hosts boot, and the link is mended.

Every process that runs finds the same bytes and hears the same messages in both. The fleet must not serve in the first. In the second it must, if the dark hosts are ones that it promises to do without.
That is so with U2 alone dark, by the promise of [six slots](../six-slots.md), which leaves no rule that is safe against U1 and all the data hosts that run. With D2 and D3 marked lost at t, as `site lose` promises to allow, those are U1 and D1.
With U2 and D3 both dark and unmarked, no document promises a restart. A rule could wait there, and would then take three restored data hosts and not two, which one snapshot of a zone gives just as easily.
