# The referee's refusals in a shared directory

Seed 84000356 of `TestRandom` failed with `refused-counts`. A voter's manifest was damaged, so a second process in its directory could not read the seal, and was refused.
The voter then wrote its seal again from memory and rejoined, as promise 4 requires, but the referee had marked the whole directory as refused for good.
It no longer does so while the slot's seated voter is another process that is running in that directory. Once that has died, the next claim marks it as before.
`TestAVoterRebuildsItsDamagedDirectoryThoughAnotherProcessWasRefusedThere` is that case.
A second reader checked this, and found the old check wrong: that scenario fails with it. The exception can apply only while a live voter's own directory lacks its seal, and a process that has said that it is refused is still held to that.
