# No signal to pid 0

Three tests of `cmd/muster` [now wait for a voter's pid](../bugs/a-test-kills-its-own-process-group.md) before they kill it.
A second reader checked this by reading, and found them as strict. The power cut still gathers all five pids before its first signal, and no check or limit has changed.
That reader made `TestResizeUnderUp`, `TestMovingAVoterAsTheRunbookSays` and `TestAMoveByHandThatGivesAZoneThreeVoters` wait likewise for the pids that they probe with the null signal. Their checks are unchanged.
Another reader checked that edit, and found it as strict.
