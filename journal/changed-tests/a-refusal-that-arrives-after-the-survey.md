# A refusal that arrives after the survey

Since [a refused copy makes no promise](../bugs/a-refused-copy-promises-a-roll-call-with-a-higher-term.md), `TestARefusalThatArrivesAfterTheSurveyStopsTheRollCall` no longer reached the recheck. It has a second case, in which the coordinator does not say what it has weighed.

A second reader finds it as strict. The first case is unchanged, and the test still catches the mutant that takes the comparison out of the recheck.
