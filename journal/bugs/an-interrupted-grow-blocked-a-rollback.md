# An interrupted grow blocked a rollback that status offered

**Found by** an independent tester of the fixes (a model).

**How it showed.** A grow from one group was interrupted and taken back. `status` said "rollback open", but with `85a9e87a` no host started: `unknown setting "formed_witnesses"`.
A new `muster` also wrote that setting for a fleet that still ran the old one.

**Cause.** [The setting](a-grow-gave-groups-to-witnesses-that-were-not-formed.md) is a format of level 6, and nothing treated it as one. A resize back left it in place.

**Fix.** A grow adds witnesses only if every voter offers that level. `status` calls the rollback closed while the setting is there.
A resize back forms the added witnesses, and so removes it. If they do not start within 15 s, it goes on without them, and can be run again.

**Not chosen.** A comment, which the old build would ignore. That build could finish the grow and leave the comment, and a later census would then skip witnesses that have groups.

**Test.** `TestNoGrowWritesAFileThatTheVotersCannotRead`, `TestNoRollbackIsOfferedWhileAGrowHasWitnessesToForm`, `TestAGrowThatIsTakenBackLeavesNoWitnessUnformed`.
