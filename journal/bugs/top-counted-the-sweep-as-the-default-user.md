# `top` counted the sweep of aliases as the user `default`

**Found by** a tester of `muster top` (a model).

**Cause.** Where no password is needed, the sweeper sends no login, and so is the default user. It then sent no proof of its group either.

**Fix.** It always sends the proof, and a connection of the default user that has shown one is sampled as the built-in sweeper. Its rights are as before.

**Cost.** One more command for each of a sweeper's connections.

**Test.** `TestASweeperThatNeedsNoPasswordIsNotSampledAsTheDefaultUser`.
