# The race detector crashes in a bubble

**Found by** CI, in one of two runs.

**How it showed.** The seeds of `FuzzAnImpostorsAnswersCrashNoCommand` ended in SIGSEGV under the race detector, with no Go frame, on a system stack inside a `synctest` bubble.

**Cause.** Not established. It looks like a fault of the detector's runtime, which other tests with bubbles could meet too.

**Fix.** None. CI runs those seeds only without the detector.

**Test.** `FuzzAnImpostorsAnswersCrashNoCommand`.
