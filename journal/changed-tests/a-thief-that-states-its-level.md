# A thief that states its level

Once voters refused builds below level 4, they dropped the simulated thief's roster for stating no level. So `TestOneCertificateAdmitsNobody` and
`TestOneCertificateFoundsNoEraWithARestartingVoter` passed without reaching the rule that they test. Their two mutants survived, which showed it.
The thief now states the newest level, and both mutants are caught again. This change has had no second reader.

Two more of the 620 mutants survived only because the fake fleet had left a `_test.go` file, and `tools/mutants` no longer recognized its failures.
