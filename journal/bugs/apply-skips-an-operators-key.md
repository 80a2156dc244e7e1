# `apply` skipped an operator's key without a word

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A key was appended to `operators.pem` indented, or with a byte order mark. `apply` succeeded, and the key did not work.

**Cause.** PEM takes whatever is not a block for text between blocks.

**Fix.** An edit is refused if it begins more keys than can be read, not counting those that are commented out.

**Cost.** None.

**Test.** `TestAnOperatorsKeyThatCannotBeReadIsNotSkipped`.
