# The promisers of a lost roll call waited it out

**Found by** an independent tester (a model).

**How it showed.** Two processes had promised one roll call when the other three restarted the group by another. With logs of 100 MB the two waited for 18 s, while the group could spare no voter.

**Cause.** A promiser ignored messages from any era but the one that it had promised, and its timeout grows with the time of a scan.

**Fix.** A promiser that is greeted from an era later than its log's asks for rosters. It gives up once three slots answer from that era, and one has a leader.
At first that era had to be above the promised term. The scenario showed that the winner's term can be the lower, so only an operator's roll call still needs that.

**Cost.** None that is known.

**Test.** `TestThePromisersOfARollCallThatHasLostDoNotWaitItOut`.
