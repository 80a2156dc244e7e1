# After thousands of starts, a voter's own storage could seem superseded

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A reader of [the fix for many failed roll calls](many-failed-roll-calls-need-an-operator.md) summarized a directory of 9,000 manifests, as a crash loop of a day could leave. The storage was judged superseded, which breaks the fourth promise. No real crash loop was run.

**Cause.** A summary holds at most 8,192 seals, and kept the first in the order of the subdirectories' random names. The committed seal could be left out.

**Fix.** With over 1,000 manifests, those of seated voters come first, and then those of the latest promises. Their shutdown notices come first too.

**Cost.** A sort, on such disks only.

**Test.** `datadir.TestThousandsOfStartsDoNotMakeAVotersOwnStorageSuperseded`, which failed before the fix.

**A second reader** found that the seal of a learner which died before it recorded its seat had no such priority, since nothing in its manifest tells it from any other start's.
But its log has its admission, which the old voter's retirement waits for. So the manifests whose seals that log's roster names now come first of all, and a process remembers that roster for its claims, which are made from the manifests alone.
No format has changed. `datadir.TestThousandsOfStartsDoNotHideTheSealOfAnInterruptedLearner` shows it, and fails under a mutant that takes the rule out.

A second reader read the rule for a learner's seal. It only orders the manifests that a directory has, and those of refused processes still lose their seals, so no copy gains one by it.
