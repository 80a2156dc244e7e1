# Two true conflicts between moves

The simulator [failed two runs in which a voter rightly refused an order](../bugs/the-referee-rejects-true-conflicts.md). Its operators now rebuild the record after a `recover` before they order a new move, as the real commands must.
Its check of conflicts now also excuses an order that was made before a plan, if the record that its source was then given has another owner at the order's epoch, or leaves out that it is finished. No order that is made after the plan is excused by that.

A second reader agrees with the first change. A real `move` holds both of the folder's locks until it ends and a `recover` needs one of them, so the simulator had done what no operator can.
**The second is less strict, and a little wider than it says.** The excuse is given when the plan is made, even if that is never carried out. It never ends, and it would cover a later order with the same source, hash slots and epochs, or one of the plan's own moves.
It excuses only the answer "conflicting", which changes nothing. Every move on record must still finish, and the checks of owners and data are unchanged. In 1,200 fresh seeds of `TestRandomMoves` it excused no answer, and covered none of a plan's own moves.

**That excuse has since been narrowed.** Each such order is now judged at the entry that commits it. It is excused only if its source's map then shows that it can neither begin nor is over, and if the entry changes neither the owners of its hash slots nor whether it has a parcel.
So a plan that is never carried out excuses nothing, and the excuse ends with the contradiction. A plan's own moves are left out, and so is an order that an operator makes again.
With a source that was altered to keep a parcel for the order that it refuses, both scenarios fail this check. What is still excused is a true answer, which the old check called false.

A second reader of the narrowing finds it **as strict as at `b96d5b2`, but for an answer that is right:** `keyspace.Conflicting` is defined as just this case. The referee judges it from the source's own map, so a wrong map is left to the checks of owners, which are unchanged.
That reader saw both scenarios fail with a source that keeps a parcel for the order. With one that calls a finished order conflicting, five random runs had failed this check within 40 seeds. With no such change, seeds 6101 to 6500 of `TestRandomMoves` pass.
