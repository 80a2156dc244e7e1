# An old list of dead hosts condemned a new host

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Another folder finished an interrupted `host remove --gone`, and added a host of that name. The first folder's next change called it dead again.

**Cause.** The folder's list had only names.

**Fix.** Each entry has the host's generation, which a revocation raises.

**Cost.** None.

**Test.** `TestAnOldListOfDeadHostsCondemnsNoNewHostOfThatName`.
