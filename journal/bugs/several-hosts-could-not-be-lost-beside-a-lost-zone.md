# Several hosts could not be lost beside a lost zone

**Found by** an independent tester (a model), on a Kubernetes cluster of two zones, at `b3022ba2`.

**How it showed.** A lost zone came back without two of its nodes. `site lose` of both was refused, with "a whole zone of two is lost by a plan". One at a time worked.

**Cause.** The check asked whether a zone would be lost afterwards, and not whether this command loses it.

**Fix.** Several sites are refused only if they give up a zone, or leave some group without a majority while one is lost. Those need a plan. Otherwise they take the same steps as one site does.

**Cost.** None.

**Test.** `TestSeveralSitesAreLostAtOnceUnlessThatTakesAPlan`.
