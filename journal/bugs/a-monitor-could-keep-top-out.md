# A monitor could keep the operator's `top` out

**Found by** a tester of the guards (a model), by reading.

**How it showed.** Four calls of a minute each held all of a voter's samplers, and the operator's was refused.

**Cause.** Every caller drew on the same four.

**Fix.** There is a fifth, which only a call that the operator has signed may take.

**What is left.** That signature covers the group and the URI, and no challenge. So a leader that has been sent a call of `top` or `consumers` can repeat it there, for as long as it has a login and the operator's key stands.
It learns names in a group whose data it has held. The fix in sight is the challenge that backups sign, which changes the call, and so needs a feature level.

**Cost.** One more pointer to load for each command, only while someone samples.

**Test.** `TestUsersThatHoldEverySamplerKeepNoOperatorOut`.
