# A refused process that may succeed its voter

For a while [such a process said `waiting`](../bugs/a-refused-replacement-is-seated-later.md), and about 25 tests, the drills and the audit waited for that word. A second reader undid the change, and they all wait for `refused` again, as they did before.

- `TestACopyOfAnUncommittedSealStaysRefused` now also requires that the first ruling is final, and `TestACopyOfALearnerOnSupersededStorageIsHeldOff` is new. The random operator also names a learner's copy that waits. A second reader checked these, which only add to what is required.
- The check `refused-counts` gained a rule: a process that has said `refused` takes no part without an order. That rule now spares one whose reason says that it may succeed the voter, and one whose directory was changed under the slot's live voter, which writes it again.
  Seeds 82000117 and 82000388 had failed on the latter, where promise 4 requires what the rule forbade. The older rule, about storage that was refused for good, is unchanged.
- `TestARefusedProcessWithTheLeadersNameKeepsNoRestartOut` caught its mutant on only 7 seeds of 30, and no longer on the three that it runs. It has a third case, in which the refused process always speaks last, and which catches it on 19.

Another reader checked these, and replayed both seeds. The old rule was wrong: in each, the slot's voter wrote its log and seal into the shared directory again, so the process took part on current storage.
The exception was wider than that, since it also held if that voter died before it noticed the change. It now needs the voter to have given up its key, and both seeds pass with it at `0f5fbd44`. The third case only adds to its test.
The rule still spares a process that says that it may succeed the voter, which is [an open bug](../bugs/a-refused-replacement-is-seated-later.md).

A further reader checked the condition about the key, by reading, and found it stricter. It needs all that the old exception did, and also that the voter has taken a new key.
It is now judged when the process takes part, so it could also spare one that was refused before the directory changed. But the rule never applied to that one, since its storage is no longer what was refused.
