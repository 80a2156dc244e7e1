# No alert fired when every data voter was down

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With only the witnesses running, Prometheus had no alert after 150 s.

**Cause.** Every sign of an unavailable group needed a series from some data voter.

**Fix.** A fleet of which only witnesses are scraped counts as unavailable.

**Cost.** A Prometheus that scrapes only witnesses now pages.

**Test.** `TestTheLossOfEveryDataVoterPages`.
