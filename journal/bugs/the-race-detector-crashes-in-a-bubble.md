# The race detector crashes in a bubble

**Found by** CI, in one of two runs.

**How it showed.** The seeds of `FuzzAnImpostorsAnswersCrashNoCommand` ended in SIGSEGV under the race detector, with no Go frame, on a system stack inside a `synctest` bubble.

**Cause.** Go 1.26's runtime gives all of a bubble's timers one context in the detector (`unlockAndRun` in `runtime/time.go`), where each thread otherwise has its own.
Goroutines on several threads can each fire a timer that is already due, and so use that context at once. Go's issue 78156 looks like the same fault.
A test with nothing of Muster, in which fifty goroutines each sleep until their own timer is due and then receive from it, crashed with the same signal, on the same stack, in 2 of 20 runs on three threads, and 0 of 20 on one.
CI's trace does not show who fired the timer, so that it had this cause is inferred.

**Fix.** `bubble.Test` runs a bubble on one thread under the detector, and CI refuses a direct call of `synctest.Test`. The detector goes by happens-before, so it still finds races.

**What failed.** At first CI skipped that one fuzzer under the detector, which left the other bubbles open to the crash.

**Test.** None can force it.
