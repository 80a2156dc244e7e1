# A group that had been loaded had no room to work

**Found by** three independent testers (models), on real processes. Each command had checked the room, and had left something out.

| how it showed | cause | fix |
|---|---|---|
| A group of 87 MiB in 128 had 141 after its own log was salvaged. Writes and the repair of aliases got `OOM` | The founding announced every salvaged session, with its value, to each consumer of events | It announces none, as a restore does. The plan also counts a file's replies and the reservations of its aliases |
| After a restore, half of the group's former load got `OOM` for a minute | Restored replies were remembered for a whole window again, beside those of new writes | From feature level 8 each keeps the time that it had left. A restore is later than its backup, so no repeat can come later than that |
| `move --key` of a hot key said "about 3 KiB", and took its target from 18 to 38 MiB of 32 | Remembered replies were spread evenly over the group's hash slots | A group's holding counts them in their own hash slots, at two bytes read for each |

**What remains.** Replies are forgotten in order. If a restore gives one group the replies of several, the later parts' wait for the earlier ones', at worst as long as before.

**Tests.** `TestASalvageMakesNoEvents`, `TestARestoredReplyKeepsJustTheTimeThatItHadLeft` and `TestAHoldingCountsRepliesInTheirHashSlot`.
