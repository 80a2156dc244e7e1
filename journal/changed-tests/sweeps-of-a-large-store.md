# Sweeps of a large store

`sweeper.TestWorkFollowsWhatThereIsToFree` allowed a store of 100,000 aliases 40,000 unused ones, and so few checks that they had to wait for minutes. That was [the bug](../bugs/a-large-store-keeps-unused-aliases-for-minutes.md).
Two of its rows now allow 20,100 checks a second, where they allowed 300 and 6,000, and only the unused reservations of five seconds. Its model now rests as the sweeper does. The other rows are unchanged.

`TestAFewUnusedReservationsAreSweptOnceTheyStopComing` is now about a fleet of more than 16 groups, since a smaller one no longer waits for that.
