# After lost records, hash slots had no owner, or the wrong one

**Found by** reading `owners.HoldingsFor`, and then by a test of random pasts.

**How it showed.** Both witnesses have lost their records, and the groups are recovered.

| the disks | what happened | in 300 random pasts |
|---|---|---|
| are from before a shrink, or a move's target is recovered first on disks from before the move | Some hash slots had no owner, for good. `move`, `resize` and `backup` need one for each, and after a shrink `restore` refused too | 28 |
| are all the latest, the fleet has shrunk, and groups are recovered one at a time | A later plan gave up hash slots that its group rightly had. It listed that, but nothing could avoid it | 6 |

**Cause.** A retired group's hash slots went only to groups with no log, and there might be none. The first group recorded its guess at the others' shares, which then outranked their logs.
And a log's word that it had delivered hash slots was believed, though the target's record showed otherwise.

**Fix.** A group records only its own share, and the last to be recovered takes what is left. A log takes back what it alone shows as delivered.
A plan also reads the logs of all the other latched groups that have lost a record, so the order matters only if their voters are down.

**Cost.** With N such groups, recovering them one at a time reads up to N logs each time. `--all` reads each once.

**Not chosen.** Giving away whatever no record claims. A census is not of one instant, so a move between two healthy groups can look like that.

**Test.** `TestGroupsWithNoRecordsGiveEachHashSlotOneOwnerFromAnyDisksInAnyOrder`, `TestGroupsWithNoRecordsLoseNothingFromTheirLatestDisksInAnyOrder`, and on real processes
`TestHashSlotsHaveAnOwnerThoughTheirTargetIsRecoveredFirstWithoutThem`, `TestAGroupThatIsRecoveredAloneTakesNothingThatAnothersLogHas` and `TestABackupIsRestoredOverDisksFromBeforeAShrink`.
