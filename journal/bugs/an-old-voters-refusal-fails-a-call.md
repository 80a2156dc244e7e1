# An old voter's refusal of a question could fail a good call of the Go client

**Found by** the audit.

**How it showed.** The audit upgraded a fleet from `6876a3c`, and restarted a group of four new voters and one old one. Two deletes then ended in `ErrRejected`, with the usage of `SESSION.POSITION`. Nothing was lost.

**Cause.** After a restart, the client asks whether its earlier writes are still there, and adds `WITHPOSITION`, which an old voter refuses. `askVerdict` then asked again without that word, but only if the question had gone on the connection for which the call was waiting.
If that connection had been replaced meanwhile, the refusal became the call's own error.

**Fix.** Such a refusal now counts as a replaced connection, like any other reply that comes on one, so the call is repeated.

**Cost.** One more attempt.

**Tests.** A unit test failed without the fix, and one with real voters did in one run of three. Both went when the client [stopped serving such voters](the-client-ignored-refusals-of-its-guards.md): see `client.TestAVoterThatRefusesAGuardGetsNoCall`.

**A second reader** read the change and ran both tests several times, and found no fault. A connection that falls back only loses the shortcut of a later position.
