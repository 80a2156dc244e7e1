# Three false alarms of the referee

An independent tester (a model) ran 18,000 fresh seeds at `85a9e87a`, traced these failures to the referee, and wrote the changes. Another model, which did not write them, read each one.

| seeds | the mistake | the change | the reader's verdict |
|---|---|---|---|
| 610002845 of `TestRandom` | A promise hung in its write. Another process in its directory was refused meanwhile, and the promise was judged as if it came later | A promise is judged by the refusals from before its turn began | As strict. A turn reads its directory before it writes, so it can know of no later refusal. Its join and its next promise are still judged |
| 610000765 of `TestRandomRivals` | A fenced era reached the term and index of an entry of its successor, and the referee demanded that entry of its disk | An acknowledgement owes nothing beyond a later founding | As strict. That entry was never sent to that disk, and all that it owed earlier is still owed |
| 610000364 of `TestRandomMovesWithEvents`; 610002569 and 610004513 of `TestRandomWithWitnesses` | A superseded disk could dial only two of an era's three voters, so it stayed `waiting`, and never said `refused` | That is excused even if the third could have dialled it | More lenient, in liveness only. It takes three slots to condemn another era's disk, and a voter has no reason to dial a claimant. The disk must still never count |

A further reader (a model) agreed: two are as strict, and the third is **weaker**.
The old check is back, and [the product passes it](../bugs/an-old-disk-waited-for-a-voter-that-it-could-not-dial.md). A second reader (a model) confirmed that: a disk is excused only if neither side can dial the other.
