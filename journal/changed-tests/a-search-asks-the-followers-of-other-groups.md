# A search asks the followers of other groups

The test of that open bug is now `TestASearchAsksTheFollowersOfAnotherGroupToo`. It has the same fleet, and demands within 20 turns the question that the old one looked for in 1,000.
A second reader checked this, and found it stricter. It also has a second fleet, and demands every voter of the other group.
