# Pipelines that arrived together were still reset

**Found by** an independent tester (a model), in [the first fix](an-overloaded-leader-reset-clients-that-only-pipelined.md).

**How it showed.** 4,000 connections sent 100 `SET`s of 1 KiB at one moment, and 235 to 480 of them were reset.

**Cause.** The limit on waiting input was checked when input arrived. A connection that was then paused for lack of time, before the limit had been reached, was later read with no check.

**Fix.** It is checked before a paused connection is resumed too (`frontend/queue.go`), as the tester proposed. Three such bursts had no reset.

**What is left.** Unfinished commands do not count, since only more input can free them. So 1,000 connections that each send 500 KB at once can still pass the documented limit on buffers, and the tester saw up to 88 reset.

**Test.** `frontend.TestPipelinesThatArriveTogetherWaitInTheirSockets`.
