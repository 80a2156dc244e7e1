# After two groups have had one epoch, some voters' maps stay wrong

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** In an attack on moves, `recover` ended the second owner, but voters that had heard of that one first went on sending clients to it. The runbook said to move those hash slots once more.

**Cause.** A map changed only for a higher epoch.

**Fix.** At one epoch, a map follows a signed claim once its present owner's route has ceased to claim the hash slot. `move --finish` also corrects a group whose own log names the loser.

**Cost.** A voter decodes a route's claims again when they change. No format changes.

**Test.** `TestTheMapFollowsTheGroupThatKeepsAnEpochWhichTwoWereGiven`.
