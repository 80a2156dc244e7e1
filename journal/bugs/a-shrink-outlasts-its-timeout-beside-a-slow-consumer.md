# A shrink outlasts its timeout beside a slow consumer

**Found by** an independent tester (a model). This bug is open, and loses nothing.

**How it shows.** A consumer polls every 30 s, and 25 sessions expire each second. The shrink gives up after its default two minutes.

**Cause.** The leader's pause of expiries doubles once for each poll, from 5 s. The first that outlasts a period ends after 150 s.

**A fix to try.** Hold expiry until the next acknowledgement, or for as long as the consumer counts as active.

**Test.** None shows it yet. `TestAGroupGivesAwayItsLastHashSlotsBesideAConsumerThatPollsRarely` has a shorter period.
