# A crowd of short inputs starved every long one

**Found by** an independent tester (a model). It came with [the fix for reset pipelines](an-overloaded-leader-reset-clients-that-only-pipelined.md), and was never released.

**How it showed.** With `max_store_mib = 128`, 9,000 connections repeated three `SET`s of 1 KiB. A `SET` of 8 KB had no answer until that load ended, even as an emergency or from another user.

**Cause.** Inputs of up to 4 KiB are always read, but they counted toward the limit that holds longer ones back. So they alone could keep it exceeded.

**Fix.** Only what the limit can hold back counts toward it (`frontend/unread.go`). In the tester's script the slowest long `SET` now takes 2.4 s, beside 2.2 s for a short one, and 138 ms as an emergency.

**Cost.** Short inputs take their memory on top of that limit: at most 4 KiB for each connection.

**Test.** `frontend.TestShortInputsDoNotKeepALongOneInItsSocket`.
