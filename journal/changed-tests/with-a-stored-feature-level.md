# With a stored feature level

`TestAGatewayOfTheLastReleaseWorksBesideThisOne` gave the last release's gateway the folder of a new fleet. That now [has `feature_level`](../bugs/the-feature-level-was-guessed.md), which the last release refuses.
The gateway gets the fleet's address instead. It makes the same requests, and the test demands the same answers.
