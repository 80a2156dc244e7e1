# A full group said `OOM` for an ID that it had forgotten

**Found by** a second reader of [dated IDs](../dated-ids.md), who repeated 149 writes after a restore and a lossy recover, and then again once the group was full.

**How it showed.** The 76 repeats that had got `TOOLATE` now got `OOM`, which promises that no attempt with that ID was applied.

**Cause.** A full group only looks a write's ID up, and that path did not ask the horizon. The front end's own check covers only births that are older than a reply's memory.

**Fix.** The look-up gives `TOOLATE` for an ID that is behind the horizon. It changes no state.

**Test.** `session.TestARecalledWriteThatMayHaveBeenForgottenIsTooLate`.
