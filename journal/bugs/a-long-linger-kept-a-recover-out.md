# A long linger kept a recover out

**Found by** an independent tester of resizes (a model), by reading.

**How it would show.** A group latches while `resize --linger 1h` waits. `recover` cannot get the folder's lock until the operator stops the resize.

**Cause.** Every other wait of a resize gives way to a command that wants the lock. This one was a plain timer.

**Fix.** It gives way too, after the same 15 s. The same `resize` goes on from there.

**Test.** `TestALongLingerGivesWayToARecover`.
