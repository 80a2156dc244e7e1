# On slow disks, two `replace` orders for one slot undo each other for ever

**How it showed.** Seed 92150912 of `TestRandomHandoffsPastHeldWrites`, at `7e522c6`, never came to rest. An operator had named two running processes for one slot, and a commit took over three seconds.
The leader logged one order, then the other, and so on. Neither process was admitted, and since orders go first, no other slot could change hands either. Three voters went on serving, and nothing was lost.

**Found by** the simulator's random runs.

**Cause.** Each of the two had a turn of a fixed two seconds in which to be admitted. That ended before its order had been committed.

**Fix.** A named process keeps its turn until it is admitted or stops asking.

**Cost.** If it dies, the other order waits for two seconds from its last claim, plus an allowance for its disk.

**Test.** `sim.TestTwoReplaceOrdersForOneSlotDoNotUndoEachOtherWhileCommitsAreSlow` fails without the fix.

**A tester** made the first named process deaf or dead, or gave it a hung, full or slow disk, in the simulator. The second was always seated within 4 s, exactly as before the fix.
