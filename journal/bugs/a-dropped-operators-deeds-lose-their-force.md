# Removing an operator's key made sessions unreachable after the next restart

**Found by** an independent tester of the operator's commands (a model).

**How it showed.** An operator shrank the fleet, and her key was later removed. After a restart, voters sent moved hash slots to the retired group.

**Cause.** A deed counts only with a present operator's signature, and nothing signed them afresh. Running voters keep the claims that they have checked, which hid it.

**Fix.** `apply` and `rotate operator` sign the deeds afresh when they drop a key. `status` fails `routes` while one has no present signer.

**Cost.** Those commands may take ten seconds longer.

**Test.** `TestANewOperatorsKeySignsTheDeedsAfresh`.
