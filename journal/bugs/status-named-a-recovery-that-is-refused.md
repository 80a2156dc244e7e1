# `status` named a recovery that is refused

**Found by** a developer (a model), who followed the advice of `status` in the two known outages of a witness that lacks hosts.

**How it showed.** After a power cut with one host dark, the command under each witness was `recover --witness W`, which refuses while a slot has no process. The one that works, `site lose`, was only in another problem's text.

**Cause.** A witness shared a data group's advice.

**Fix.** In a fleet of hosts, a latched witness with a slot down is sent to `site lose`.

**A like fault,** which an independent tester of the operator's tools (a model) saw: a fleet that had accepted sharing was told that accepting it would end its latch. It is now sent to `recover`.

**Cost.** None.

**Test.** `TestAWitnessThatLacksAHostIsNotSentToARecoveryThatWouldBeRefused` and `TestAFleetThatHasAcceptedSharingIsNotToldToAcceptIt`.
