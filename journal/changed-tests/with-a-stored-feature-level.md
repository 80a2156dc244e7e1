# With a stored feature level

`TestAGatewayOfTheLastReleaseWorksBesideThisOne` gave the last release's gateway the folder of a new fleet. That now [has `feature_level`](../bugs/the-feature-level-was-guessed.md), which the last release refuses.
The gateway gets the fleet's address instead. It makes the same requests, and the test demands the same answers.

`TestMixedBuildsServeUnderLoad` starts the last release after `upgrade --finish`, and demands that it says that its disk is of a newer build. That release now stops earlier, at the folder.
The test demands that too, and then gives it the folder from before the finish, so that it must still refuse its disk.
