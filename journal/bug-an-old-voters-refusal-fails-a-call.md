# An old voter's refusal of a question could fail a good call of the Go client

**How it showed.** The audit upgraded a fleet from `6876a3c`, and restarted a group of four new voters and one old one. Two deletes then ended in `ErrRejected`, with the usage of `SESSION.POSITION`. Nothing was lost.

**Cause.** After a restart, the client asks whether its earlier writes are still there, and adds `WITHPOSITION`, which an old voter refuses. `askVerdict` then asks again without that word, but only if the question went on the connection for which the call was waiting.
If that connection has been replaced meanwhile, the refusal becomes the call's own error.

**Fix.** This bug is open. Such a refusal should count as a replaced connection, like any other reply that comes on one, so that the call is repeated.

**Test.** `client.TestOpenBugAnOldVotersRefusalOfAVerdictFailsACall`.
