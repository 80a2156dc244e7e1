# `salvage --data` printed commands that failed

**Found by** reading (a model).

**How it showed.** Two voters of a group had used one data directory, and their logs ended in different eras. The command refused to choose, and printed one command for each log. Both named that directory, and failed in the same way.

**Cause.** Nothing could name one log in a directory.

**Fix.** `--slot` does, and the printed commands have it where a directory has several slots' logs.

**Test.** `TestSalvageOffersCommandsThatWorkForTwoErasInOneDirectory`.
