# A saved log is chosen over a source that was recovered on older disks

In the case "older" of `TestASavedLogGoesBeforeTheParcelOfASourceThatWasRecoveredOnLess`, the file won unasked. The two logs [have forked](../bugs/a-fork-with-a-higher-term-won-a-salvage.md), so the operator must now choose.
The test requires that the plan shows just that fork, names the file, and then requires the same session as before. Every other scenario that carries out a plan now also requires that it has no fork.

**Second reader.** Sound (a model, by reading). The test was not wrong about the data: the rule changed under it. The recovered source has served, so it can have writes that the file lacks, and a plan that took the file unasked could lose those.
The replacement is as strict. It requires exactly one fork of two copies, none after the choice, and the same session. The cases "empty" and "the same" must still need no choice.
One sentence above goes too far: only the scenarios that use `carryOut` require that there is no fork. `Recover`, and so every random run, silently names the first copy. Those runs would not notice a needless question.
