# The NRF's profile dropped the path of the API root

**Found by** an independent tester of the connectors (a model).

**How it showed.** Locations had the path of `--api-root`, and the URI from discovery did not.

**Cause.** The profile had no `apiPrefix`.

**Fix.** Each service has one, if the root has a path.

**Test.** `udsf.TestTheProfileHasThePathOfTheAPIRoot`.
