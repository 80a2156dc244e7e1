# `DBSIZE` past a date

[The fix for `DBSIZE` was undone](../bugs/a-move-brings-back-a-key-past-its-date.md), since it let one client stall a leader.
The demand on the count in `TestASessionPastItsDateIsNotCountedCopiedOrMoved` is now `TestOpenBugASessionPastItsDateIsCounted`, which is expected to fail. The other demands are unchanged, in `TestASessionPastItsDateIsNotCopiedOrMoved`.

**A second reader** (a model) finds this account true. The test is weaker, and the fault is disclosed. On its advice, the open bug's test now bounds the count.

The count has been fixed since, and `TestASessionPastItsDateIsNotCounted` demands it again.
