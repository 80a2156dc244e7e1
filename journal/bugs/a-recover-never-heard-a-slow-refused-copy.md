# A recover never heard a refused copy on a slow disk

**Found by** a search of fresh seeds: 930004926 of `TestRandomInTwoSites`.

**How it showed.** A witness had latched rightly. Its slot 3 had only a refused copy, whose disk took 17 s to read. For 30 minutes every plan said that the slot had no process, so none could be carried out.

**Cause.** A survey allows for each slot's latest report of its disk. A refused copy's report is kept behind the others, so that a quick copy cannot shorten the wait for a slow original.
Here that left the report of a quick voter that had died. Automatic surveys got over that, since late answers double them. An operator's survey takes at most 10 s from late answers, so it never did.

The first guesses were that the coordinator's own slow disk was to blame, or that the simulated operator should have asked another process. Any process that made the plan would have done the same.

**Fix.** An operator's survey also allows for the refused process that was last heard in a slot, while nothing in that slot has answered.
With only that, the plan was right, but its roll call ran out after 2 s, and had to double for many attempts. So a roll call also allows for any refused process among its promisers.

Counting refused copies in every timeout would have been simpler. But then a slow copy that had died would delay every automatic restart in that outage.

**Cost.** If such a copy has died, and its slot has no other process, a plan takes four of its readings longer. That was already so for any other process.

**Test.** `TestARecoverWaitsForARefusedCopyOnASlowDisk`, with a mutant for each half.
