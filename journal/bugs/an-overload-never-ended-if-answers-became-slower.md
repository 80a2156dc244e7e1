# An overload never ended if answers became slower as it began

**Found by** an independent tester (a model).

**How it showed.** The delay between zones rose from 2 to 20 ms during a burst of one second. A quarter of the calls then failed for as long as the load lasted. After a rest the same load failed none.

**Cause.** The estimate of an answer's time with no queue could rise only while little was in flight, and the budget's floor kept more than that in flight. So the leader aimed at a time that no answer could meet.

**Fix.** [A cut of the budget that shortens no answer renews the estimate](../one-rule-for-admission.md), and the floor is gone. In the tester's script no call fails from 10 s after the burst, and the leader is not overloaded.

**Cost.** In a lasting overload of a group whose answers take over 10 ms, the leader measures again every four seconds. On a fake clock that cost 0 to 4% of the answers.

**Tests.** `frontend.TestAnOverloadEndsThoughAnswersBecameSlowerAsItBegan`, and `TestAStormSettlesAfterEachStepInDelay`.
