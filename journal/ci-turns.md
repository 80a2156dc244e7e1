# CI gives each kind of work a turn
<!-- topic: finding what is wrong -->

Three runs of CI in a row failed, each in another test, and one of them on a commit that had just passed. To be quick, CI ran the compilers, the lint, 14 drills, the simulator and up to 48 fleets together.
So each test also met faults that its script had not planned. [Mending tests one at a time](crowded-tests.md) had not kept up.

The voters' logs of 41 fleets of the client's tests, on three crowded cores, showed which faults those were:

| unplanned change of leader | times | what changed |
|---|--:|---|
| a leader handed over to the preferred voter, as a first leader does at about the time that `Boot` returns | 26; how many came after it was not counted | `Boot` waits for that |
| a leader was slower than another voter | 0, though [that failed CI](changed-tests/calm-fleets.md) | tests that harm no leader use `rigtest.Calm` |

Compilers and tests without voters now run first, then the drills, and then the fleets. The simulator runs beside them at idle priority, since it has its own clock.

| not chosen | why |
|---|---|
| a setting that turns handovers for speed off | They were the wrong guess at the commonest fault, and `suspect_after_ms` already lengthens their measurements |
| fleets on tmpfs | A kill would never fall between a write and its sync |
| running a failed test again | That hides the bugs which crowding has found |
