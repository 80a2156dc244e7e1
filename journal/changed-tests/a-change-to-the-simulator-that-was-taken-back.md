# A change to the simulator that was taken back

Seed 15090007 of `TestRandomMoves` failed at dedba9d, where a process went on timing its surveys by a slow disk that the run had since mended. We judged the test wrong, and in cb3416b left such disks slow.
A reviewer showed that this had eased it, since the referee allows more time while a disk is slow: that seed passed in 183 s, where its limit had been 100. It also failed 22 of 7,000 other seeds. The next commit to the simulator took it back, and [fixed the system](../bugs/README.md).

The change of the audit's operator in c49e39c had a second reader. It follows the password that the command printed, and changes no check.

The margin that 04603b3 gave `recover` let the mutant "only a clock outranks a mark" survive its test. That test stays, and a new one with an era further ahead catches the mutant.
