# A voter forgets the entries that every member has stored
<!-- topic: a voter -->

A voter keeps recent log entries in memory, for a follower that falls behind. **Chosen:** those that every member has stored are forgotten, but for the last 1 MiB.

Figures are for one group on a 32-vCPU Xeon virtual machine that was busy with other work. Old and new ran alternately, and every answer was checked. "Before" is 176e424.

`go run ./tools/measure memory` loads 22,500 sessions in 0.3 s. A voter then held them twice, once as entries kept for three seconds, and the collector's headroom doubled the entries.

| the most, in MiB | leader | followers |
|---|---|---|
| before, three runs of 180 s | 86–90 | 63–71 |
| forgetting what is everywhere (19398c2) | 63–74 | 45–52 |
| and headroom only for garbage that lasts (6d39928), three runs of 180 s | **54–57** | 42–48 |

The leader tells the followers what every member has stored, in a field that Raft does not use in an append. While a voter is away that index stands still, so all of
them keep what it will need. Forgetting at once (19398c2) failed two scenarios, rightly: a torn tail or a fresh backup then cost a whole snapshot. Hence the spare 1 MiB.

The collector now starts with a quarter for headroom, and gets more only after two busy periods. With periods of a second, a step from idle
to saturation went worse than before in three runs of four. They are now half a second (the leader's most was 53 to 61 MiB in six short runs). Whether that closes the difference
could not be shown: on that machine, at those rates, equal runs differed a hundredfold.
