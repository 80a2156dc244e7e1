# A revoked host needs a new authority

`TestARevokedHostIsCutOffAndANewMachineTakesItsName` ended by awaiting a healthy fleet after `host revoke`, `host add` and a join. That health [was the bug](../bugs/status-was-well-while-clients-trusted-a-thief.md).
It now awaits a status in which `authority` is the only check that fails, rotates the authority, and then awaits health as before.

`TestOpenBugOneCertificateLatchesAWitnessWithoutAPass` lost its `OpenBug`, since it shows [a limit](../what-thieves-keep.md). Its script is the same.

**Second reading** (another model): the first demands all that it did, and the failed check too. It no longer shows a healthy fleet between the join and the rotation, which was the bug.
