# `status` omits a `host remove --gone` that has not revoked its host

**Found by** a trial of every command under faults.

**How it shows.** [A run of every command under faults](../runs/every-command.md#all-of-them-under-load) found it. The command moves a dead host's voters, and then stops, because it is killed or [a group is down](host-remove-revokes-seated-voters.md).
Once the groups serve, `status` passes every check, though the host's keys are still good. Only the command itself has said to run it again.

**Cause.** The only trace is the host's name in [the folder's `gone` file](dead-host-is-given-voters.md), which `status` does not report.

**Fix.** That list goes into the folder's next bundle, which is the one that begins to move the host's voters. In any folder, `status` fails the check `revocations` while a listed host has a key, and names the command.

**Cost.** A host that was called dead by mistake keeps the check failing until `host add` takes that back.

**Test.** `TestStatusFailsUntilARemovalHasRevokedItsHost`. It writes that file as the command does, and does not interrupt a real removal.
