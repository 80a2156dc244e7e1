# A dead host by name

`TestADeadHostThatCouldNotBeRevokedIsGivenNoVoters` and one case of `health.TestChecks` each require one thing more, and nothing less.
A second reader checked this by reading, and saw the case of `health.TestChecks` fail without its fix.
