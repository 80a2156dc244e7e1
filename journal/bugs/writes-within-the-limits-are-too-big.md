# Writes within every stated limit were too big

**Found by** an independent tester of the store under stress (a model).

**How it showed.** A `SESSION.ATOMIC` with two values of 600,000 bytes got `ERR`, though the limits allow two of 1 MiB.

**Cause.** A command could have only 1.1 MiB in all, which no document or error said.

**Fix.** It may have twice that, and both say so.

**Test.** `frontend.TestOneCommandMayWriteTwoOfTheLargestValues`.
