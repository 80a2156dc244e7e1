# Loose zones are an affinity

`kube.TestNoZoneMayHaveAMajorityUnlessThatIsAskedFor` expected `--zones prefer` to leave one spread constraint. On a live fleet `kubectl apply` stripped that one of its selector, so it spread nothing.
The test now requires no constraint, and a preferred anti-affinity by zone for the same group. Its check of the default is unchanged. A scene of `TestChangesOnTheHostsNetwork` makes the change on a real API server, in both directions.

**A second reader** found it as strict.
