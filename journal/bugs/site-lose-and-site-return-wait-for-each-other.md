# `site lose` and `site return` waited for each other

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A host was marked lost. After a power cut it came back, and a zone stayed dark. `site lose` counted two slots, and `site return` waited for the groups to serve. Each group had three current disks, and none served.

**Cause.** Whether a group could restart was judged by the marks, and not by the processes that answer.

**Fix.** A slot counts toward a restart if a process answers for it, even at a lost site. The roll call judges its disk, as it always did.

**Not chosen.** Letting `site return` lift the mark of a stopped group's site. It would also drop the stand-ins, whose disks may be the current ones.

**Cost.** None.

**Test.** `TestALostHostThatIsBackAfterAPowerCutCountsTowardARestart`. The tester's script had to confirm the `recover --all` that a witness with three disks now calls for.
