# `init` gave witnesses ports below 1024

**Found by** an independent tester of the documents (a model).

**How it showed.** `init --groups 6 --witness-pairs 3 --base-port 1050` was accepted.

**Cause.** Only `upgrade` checked that.

**Fix.** `init` refuses too.

**Cost.** None.

**Test.** `TestWitnessesGetNoPrivilegedPort`.
