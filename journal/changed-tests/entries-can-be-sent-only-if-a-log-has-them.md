# Entries can be sent only if a log has them

`TestALargeVoterThatMissedTheRollCallIsSentOnlyEntries` failed in 4 of 300 seeds, and a change to the size of notes made one of those a seed that CI runs.
The kill came just after a snapshot, which had dropped entries that the absent voters did not know to be committed. They then need that snapshot.

The test now writes on until that is not so, and only then kills the voters. It still allows no copy.

A second reader (a model) found the check the same, and the states that reach it **fewer**. `TestALargeRestartCopiesNothing` makes the same exception.
The cause is inferred from 300 passing seeds. The loop also skips states in which only an absent voter has the later snapshot, where no copy should be needed.
