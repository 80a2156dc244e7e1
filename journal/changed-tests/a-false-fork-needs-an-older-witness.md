# A false fork needs an older witness

`TestOneCertificateCanLatchAGroupUntilRecover` showed that a thief can latch a witness, and that `recover` then loses nothing. [A new witness no longer latches](../bugs/a-survivor-and-a-thief-looked-alike.md), which `TestOneCertificateLatchesNoWitnessWithAFalseFork` requires.
So the old test now forms its witness at feature level 5. Its steps and checks are the same.

A second reader (a model) found the pair as strict. `TestVotersThatNoWitnessFencesMustBeNamedAsDead` is stricter: one case needs more names, and two are new.
