# No command took back `user rotate begin`

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** If the second password was lost, `finish` would have shut the user's clients out, and another `begin` was refused.

**Cause.** There was no step that dropped the second password.

**Fix.** `muster user rotate NAME cancel` does. A second `begin` still refuses, since clients may have moved to the password that it would replace.

**Cost.** One more step in the command line.

**Test.** `TestASecondPasswordCanBeTakenBack`.

**A second reader** killed `begin` and `cancel` at many moments. A second `begin` named `cancel`, which then worked.
