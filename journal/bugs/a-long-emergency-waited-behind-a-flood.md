# A long emergency command waited behind its user's flood

**Found by** an independent tester (a model). It came with [the fix for reset pipelines](an-overloaded-leader-reset-clients-that-only-pipelined.md), and was never released.

**How it showed.** 1,000 connections pipelined 200 `SET`s each. On another, with `CLIENT PRIORITY emergency`, a `SET` of 1 KB took 41 ms, and one of 8 KB took 1,088 ms.

**Cause.** Inputs of over 4 KiB left their sockets in order of arrival, whatever their class.

**Fix.** The limit on waiting input gives emergencies the same larger part as the limit on work in flight, and an input holds back only those of its own class or a lower one (`frontend/unread.go`). The tester's script now gives 44 and 47 ms.
Emergencies were not simply exempted, because a crowd of them would then be reset.

**Cost.** A crowd of long emergency inputs keeps its user's ordinary long inputs waiting for as long as it fills that limit. An ordinary long input still waits its turn behind the flood: 1.9 s in that run, where a short one took 0.6 s.

**Test.** `frontend.TestALongEmergencyPassesThePipelinesThatWaitInTheirSockets`.
