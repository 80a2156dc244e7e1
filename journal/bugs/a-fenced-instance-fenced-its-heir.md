# A fenced instance fenced its own heir

**Found by** a developer (a model), from reading.

**How it showed.** An instance is paused, fenced, and wakes. It takes its heir for dead, and fences that in favour of a third. The heir's writes then get `FENCED`, though it is the one that is alive.

**Cause.** `OWNER.FENCE` did not say who sent it. It failed only if one of the heirs that it named was fenced.

**Fix.** From feature level 8 it takes `BY sender`, and fails if that one is fenced. The Go client adds it whenever it has `Options.Owner`. An instance may still fence itself, as when it shuts down.

| option | why not |
|---|---|
| the client first asks whether it is fenced | it can be paused between the question and the command |
| refuse a fence that names no sender | the programs of release 7, and operators' tools, name none |

**Cost.** One more read in each group for each take-over.

**What remains.** A sender that gives no name cannot be told from a healthy one. That includes the proxy's clients, which must be among their heirs.

**Tests.** `client.TestAFencedOwnerCannotWriteWithAFenceThatItHasRead`, and for what remains `session.TestAFencedOwnerThatGivesNoNamePassesForAnother`.
