# A build that lacks a copy's level

`TestAPlanSaysWhenOnlyAnEarlierReleaseKeepsItFromACopy` gave a voter level 6. `recover` refuses such a fleet before it plans, so the plan's own check of that was deleted.
The test now gives the voter level 7 and the copy level 8, which is the case that remains. What it requires is the same.

`TestOpenBugEachKillLateInACheckpointAddsToTheLog` became a plain test with the same numbers, whose starts ask the new rule whether they may keep their log.
`TestAGroupGivesAwayItsLastHashSlotsBesideAConsumerThatPollsRarely` allows two polls, where it allowed five.

**Second reading** (another model), of this description and of the third test's diff: the first has the same demand, and the other two are stricter.
