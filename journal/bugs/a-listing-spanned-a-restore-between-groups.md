# A listing spanned a restore between two groups

**Found by** an independent tester of the Go client (a model).

**How it showed.** `List` gave 36 sessions and no error, where there were 10 before a restore and 60 after.

**Cause.** Only a cursor shows a restore, and each group begins without one.

**Fix.** A restore replaces every group. So at its end a listing asks whether the group that answered first has been restored since, as a write in doubt does. `Find`, `Count` and `TakeOver` share that.

**Not chosen.** Comparing cursors' tags across groups. Each group numbers its own restores.

**Cost.** A listing that takes over a second, or whose first connection breaks, takes one more round trip, and needs that group once more.

**Test.** `client.TestAListingEndsAtARestoreBetweenTwoGroups`.
