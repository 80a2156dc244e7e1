# A refused process that brings no copied data is seated once the voter dies

This bug is open. A process that has been refused should take no part until an operator names it. Three kinds still succeed a voter that dies: one in the voter's own directory,
one on an empty disk, and a copy where `superseded_storage = "rebuild"` is set. The first starts from the voter's own log, and the others from a snapshot. So no copied data is used, and nothing is lost.

**In the voter's own directory no fix is possible.** A refusal that lasted through a restart would be stored in that directory, where the voter's own restart would find it, and promise 4 requires that one to rejoin.
One that lasted only as long as the process would strand a pod that is started before its predecessor has stopped.

**The other two could be kept out,** by refusing to rebuild storage that holds a refusal. That was weighed and not built. An empty replacement that is started a moment early would then need `muster replace`,
and the setting exists so that a superseded disk needs no operator. Reporting `waiting` for all three would only change the word.

**Test.** `TestOpenBugARefusedProcessThatBringsNoCopiedDataIsSeatedLater`.
