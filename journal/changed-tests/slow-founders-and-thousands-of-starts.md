# Slow founders, and thousands of starts

- The test that showed two promisers taking turns is now `TestASlowFounderIsGivenLongerThoughTwoPromisersAlternateInASlot`. It has the same fault and the same two minutes, on three seeds and in two slots, and then settles the group.
- The test that showed a learner's seal being left out is now `datadir.TestThousandsOfStartsDoNotHideTheSealOfAnInterruptedLearner`. Its directory has the learner's log as well, as a real one must before the group seats that learner. The 9,000 starts and their order are the same.
- Two mutants survived the new rules, so two scenarios gained a case, and lost none. `TestASlowFounderIsGivenLongerThoughARivalKeepsChangingItsAddress` also has a rival in the founder's own slot.
  `TestTheLeaderOfATrialThatHasEndedCondemnsNoDisk` also has a trial with an earlier era, and now catches "a leader of an older era is believed alone", since a leader that a `recover` has deposed refuses nobody.

A second reader checked these. The faults and limits are the same, and each scenario requires at least what it did.
