# After thousands of starts, a voter's own storage could seem superseded

**How it showed.** A reader of [the fix for many failed roll calls](bug-many-failed-roll-calls-need-an-operator.md) summarized a directory of 9,000 manifests, as a crash loop of a day could leave. The storage was judged superseded, which breaks the fourth promise. No real crash loop was run.

**Cause.** A summary holds at most 8,192 seals, and kept the first in the order of the subdirectories' random names. The committed seal could be left out.

**Fix.** With over 1,000 manifests, those of seated voters come first, and then those of the latest promises. Their shutdown notices come first too.

**Cost.** A sort, on such disks only. The seal of a learner that died before it recorded its seat has no such priority, so it can still be left out of a directory that has over 8,192 seals.

**Test.** `datadir.TestThousandsOfStartsDoNotMakeAVotersOwnStorageSuperseded`, which failed before the fix.

**Still open.** A second reader reproduced the learner's case, in `datadir.TestOpenBugThousandsOfStartsHideTheSealOfAnInterruptedLearner`. No fix has been tried: a claim is made from the manifests alone, and nothing in that one tells it from any other start's. The voter is refused, and nothing is lost.
