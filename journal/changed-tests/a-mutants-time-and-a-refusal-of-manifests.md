# A mutant's time, and a refusal of manifests

A reader that wrote none of these changes read them, and ran none.

| change | verdict |
|---|---|
| A mutant's test may take 20 minutes, and not 5 (`4359df2`) | **The limit is longer,** but the demand is the same. A timeout never counts as a catch, and the scenarios' own limits are unchanged |
| The mutant "a promiser may found another ballot's era" removes three checks, and not two (`4359df2`) | **Easier to catch.** The third check refuses that promiser too, so the mutant shows only that the three together are needed |
| `TestWitnessesOnHostsOfTheirOwnAreRotatedAndRestartedWithTheRest` expects "not a pod's name" from `muster manifests` (`e2db079`) | As strict. The command must still fail, for a named reason. The old reason went when manifests began to run witnesses |
| `TestRecordsOfProgressDoNotHoldUpAHandoff` and its mutant | They are new, and only add a demand |
