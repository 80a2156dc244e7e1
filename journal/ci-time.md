# Running CI's steps side by side
<!-- topic: finding what is wrong -->

CI should take under 20 minutes on 32 cores, with no test dropped. Running steps together crowds the machine, so the tests were first [made to stand that](crowded-tests.md).

Most of CI's time was waiting. The longest drill runs its scenes in turn, and so do the simulator's slowest tests under the race detector. Splitting the drills
by scene would have put dozens more fleets on the machine at once. Instead the drills and the shipped files now run beside everything else, and the steps that keep every core busy run
under `nice`. The hostile clients still run alone, and with fewer than 16 cores so does every step. No test was dropped. The compiler's settings for a mutant went from 6.7 s of processor time to 4.1, measured once.

Before that, every step was run at a load average of 200 to 500 on 32 cores. That found two bugs, which [the list](bugs/README.md) has: a command gave up if it looked at a group between two leaders,
and the routing map lost the proof of a move that it remembered. The second had a test, which had passed only because a quiet machine finished it before the route had spread.
