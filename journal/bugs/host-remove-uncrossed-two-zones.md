# `host remove` left a fleet of two zones less safe, with no flag

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** It showed in four ways. The first zone's hosts were replaced by hosts in a new zone, the second zone got both majorities, and its loss took 20 saved writes. One command removed both of the second zone's data hosts. `--gone` made a home of a stand-in beside the other far voter, and `status --wait` passed the drain of that host. And the steps for a zone that is gone for good ended with a refusal, and then with the crossing reversed on too few hosts.

**Cause.** Nothing judged a plan's result. The planner only kept each single move within its limits, and never looked at stand-ins that it turned into homes. It took the zone with more voters for the first, even if the other was new and empty.

**Fix.** The result of each plan and edit goes through [the table of places](../placement-table.md), and is refused if it adds a risk. A removal that would add one first tries the moves by which a rebalance spreads groups. A zone that plays its part in the crossing keeps it, and otherwise the hosts decide. A removal leaves alone the stand-ins of lost hosts that it does not name.

**Cost.** Some removals now need another host first, or `--allow-crowding`. The removal of a lost zone takes longer, since it does the rebalance's work.

**Test.** `TestAPlanThatAddsARiskIsRefused`, `TestANewZoneTakesThePartOfTheOneThatItReplaces` and `TestARemovalIsJudgedByTheFleetThatItLeaves`.
