# `status` offered a rollback that had closed

**Found by** an independent tester of backups and upgrades (a model).

**How it showed.** An upgrade from `939c3e24` had added the witnesses, and waited for their hosts. `status` said "rollback open", but the old build refused `fleet.toml`.

**Cause.** That line went only by the groups' feature levels, which rise later.

**Fix.** It says "closed" once `fleet.toml` has witnesses.

**Cost.** None.

**Test.** `TestNoRollbackIsOfferedToABuildThatCannotReadTheFleetsFiles`.

The oldest build [that is now offered](../one-release-back.md) reads every such file: `TestNoRollbackIsOfferedToABuildBelowTheFloor`.

It came back with `second_site` and `pod_zones`, which `edbca18c` refuses in `fleet.toml`: a tester (a model) set the first, `status` said "rollback open", and the old binary would not start. It now says "closed" while either is there. Test: `TestNoRollbackIsOfferedToABuildThatCannotReadFleetToml`.

Release 7 reads all of those, and [is now the oldest build to go back to](an-older-coordinator-restarts-restored-hosts.md), so that list and its test are gone. `TestMixedBuildsServeUnderLoad` checks what `status` offers.
