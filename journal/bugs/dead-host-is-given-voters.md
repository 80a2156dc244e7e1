# `host remove --gone` moved one dead host's voters to another

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** After a power cut two hosts stayed dead, and they were removed one at a time. The second removal gave its slots to the first host, and waited for that for ever. The groups stayed down, and the advice led in a circle.

**Cause.** [No host is revoked while a group is down](host-remove-revokes-seated-voters.md). So the first host kept its key and had no voters, and looked like a new host, which a plan prefers.

**Fix.** The folder lists such hosts in `gone` until they are revoked or added again, and no plan fills them. A host with no voter has no port at which to ask it, so another folder can still make that plan. Its wait now names the command that removes both.

**Cost.** One more file in the operator's folder. Revoking at once would have needed none, but would have undone the earlier fix.

**Test.** `TestADeadHostThatCouldNotBeRevokedIsGivenNoVoters`.

**A second reader** read the fix and ran its test, and found no fault.
[A later run](../runs/every-command.md#all-of-them-under-load) found that `rebalance --move` still accepted such a host by name, and waited for it. It now refuses, which the same test shows.
