# `EXEC` after a refused `WATCH`

Redis runs a transaction whose `WATCH` got `CROSSSLOT`, and Muster now deliberately does not. So the comparison with Redis sends `UNWATCH` after such a `WATCH`,
whose error is still compared. Its seeds and other commands are the same. `frontend.TestAWatchThatWasRefusedFailsItsTransaction` checks the difference.
**When the default load of `muster bench` gained aliases and expiry events,** the fault tests that use it were given `--plain`, so that their load stays as it was. They are `TestLoadFollowsLeadersOverTLS`,
`TestErrorsStayTrueWhileLeadersAreCutOff`, and the test of the image in `deploy/shipped`. The first two have new twins with the standard load.
