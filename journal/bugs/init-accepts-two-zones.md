# `init` accepted two zones, whose larger could take saved writes with it

**Found by** an independent tester of the documents (a model).

**How it showed.** `init` placed three voters of each group in one zone, and printed only a remark. A power cut in that zone, and a `recover` without it, lost saved writes in two runs of three.

**Cause.** The check of the spread asked only for an even share of each zone, which with two is three voters. The same mistake let `--witness-hosts` and `resize --hosts` put whole groups into one or two zones of a fleet that had three.

**Fix.** In a fleet with several zones, `init` and `resize --hosts` demand three for each kind of voter, unless given `--allow-crowding`. `upgrade` and `migrate` demand three of `--witness-hosts` if the groups have three.

**Not chosen at first.** Saving each write in both zones. A zone cannot tell the other's loss from a partition, so either it confirms writes alone, and its own loss takes them, or the loss of either zone stops every group.

**Cost.** A script that makes a fleet in two zones needs that flag. A fleet that has two already keeps the risk, and `status` fails until it has a third.

**Test.** `TestInitPutsAMajorityInOneOfSeveralZonesOnlyIfToldTo`.

**The second fix.** A refusal left the loss in every fleet that has only two zones. Those are now crossed, and each write is saved in both: see [the design](../two-sites.md).
The open bug's test is now `TestTheLargerOfTwoZonesSavesNoWriteThatTheSmallerHasNotHeardOf`. `TestEachOfTwoZonesIsDestroyedInTurnAndNothingIsLost` does it to real processes.
