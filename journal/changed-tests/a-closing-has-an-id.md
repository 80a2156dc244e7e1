# A closing has an ID

`CloseAliases` takes the closing's ID, so the tests that call it pass one. Their checks are unchanged.
`TestALossyRecoverClosesAliasesUntilTheirRepair` takes the recovery that it calls repaired from the leader's status, as the command does, and checks that it has the group and era that the test used to give.

A second reader checked these by reading, and found them as strict.
