# An idle group was not yet idle

`TestAnIdleGroupRecordsNoProgress` failed once a witness's stamps had sent its second seed down another path. At `edbca18c` it fails for 8 runs of 400. In seed 105 there, a client repeats an answered call 4.7 s after the load has stopped, as the load may for up to 5 s. The leader rightly records that write a second later, just after the test has taken its first look.

The test now lets those 5 s pass before the five that it always gave the leader. It still requires a whole idle minute with no record.

**A second reader (a model) agrees.** `workload.go` schedules a repeat up to 5 s after an answer, and `Idle` does not hold it back, so the group was not idle. The leader still has five seconds from the last possible write. With `lastWrite` taken out of `recordProgress`, the new test fails.
