# Naming the dead

`recover` now [refuses some plans without `--dead`](../bugs/recover-goes-on-beside-silent-voters.md). The operators of the rig, the drills and the audit pass the flag when the command asks for it, so they confirm the same plans as before.
`TestOnePlanRecoversEveryLatchedGroup`, `TestARetiredGroupThatIsRolledBackSendsItsSessionsAgain` and the test with containers pass it by name. No check has changed.
A second reader checked this, and ran the test with containers, which passed.
