# A few milliseconds of delay capped one user's writes

**Found by** an independent tester (a model), and before that by [a run on separate machines](../where-the-time-goes-on-separate-machines.md).

**How it showed.** With zones 10 ms apart, 13 to 79% of 10,000 writes of 4 KiB a second failed, while no voter used over a third of a core. At full size, a group failed calls once its answers took 28 ms.

**Cause.** One user could have 27 ms of work in flight, whatever an answer took. The budget grew only with a rate that it limited itself. And the four large rounds that may be unanswered began together, which doubled or trebled each answer's time.

**Fix.** [The budget follows the time that an answer takes with no queue](../one-rule-for-admission.md), and rounds are spread over that time. The tester's script fails no call.

**Cost.** Up to twice as much is in flight for a moment after a stall. The greatest budget is unchanged, so the bound on memory is too. One user still has no more than about 10,000 ordinary commands in flight.

**Tests.** `frontend.TestADistantVoterCarriesAsMuchAsANearOne`, `pace.TestLargeRoundsAreSpreadOverTheTimeThatAnAnswerTakes`.
