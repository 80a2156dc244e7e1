# A thief that states its level

Once voters refused builds below level 4, they dropped the simulated thief's roster for stating no level. So `TestOneCertificateAdmitsNobody` and
`TestOneCertificateFoundsNoEraWithARestartingVoter` passed without reaching the rule that they test. Their two mutants survived, which showed it.
The thief now states the newest level, and both mutants are caught again.

Two more of the 620 mutants survived only because the fake fleet had left a `_test.go` file, and `tools/mutants` no longer recognized its failures.

## Second reader
A model that wrote none of this read the diff. **Stricter.** The thief gets past one more check, and no assertion has changed. It now also says whether the group has witnesses, for the same reason.
