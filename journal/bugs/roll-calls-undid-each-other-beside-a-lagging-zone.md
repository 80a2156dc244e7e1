# After a power cut, roll calls undid each other if one zone was behind

**Found by** an independent tester (a model), at full size on separate machines.

## How it showed
One zone stopped 40 s before the rest, and all then started together. Groups called the roll up to four times, and were down for up to 78 s. With no zone behind, it took 25.

## The causes
1. The first three to have read their logs were seated, however far behind. Large voters finish reading up to 20 s apart, are silent meanwhile, and were given 1.5 s.
   The era then needed a laggard's vote, and so a snapshot of about 20 s.
2. A write counted as hung after ten seconds, even that of a snapshot which was going well. Its voter then answered no survey, so the others called the roll again, just before it would have finished.
3. A new member forgot what it had read. The next survey had it read its whole log again, in silence. Those files were now cached, so keeping them for a second era meant reading them back as well.

## The fix
1. If a quorum of those that have answered needs a log that is over 256 entries behind, and some slot is silent, the coordinator waits for as long again as its own log took to read.
   That is about what the snapshot costs, so the wait at most doubles the best choice in hindsight.
2. A snapshot's write hangs only once it has taken no step for that long.
3. A member keeps what it has read until it first has a leader.

All three only decide when.

## What was rejected
- **Having a reader say that it is reading.** That would spare the wait where the silent slots are really dead. But its loop is blocked in the scan, and a process that starts later would miss a notice that was sent before.
- **Answering "busy" whenever a snapshot is being stored.** A disk that really hangs then would block every roll call.
- **Keeping a claimant's cache when it starts over.** Its second reading also loads the replica, which it has given up and will need. Without that it would report a long load, and every survey that lacks a slot would wait four times as long.

## Cost
Three large voters, of which one is far behind, wait for one more reading if the other two stay down. That is 20 to 35 s at full size, and never over a minute.

## Tests
In `sim`: `TestARollCallThatWouldNeedALaggardWaitsForThoseThatStillRead`, `TestARollCallMakesDoWithALaggardAfterOneMoreReading`, `TestAFoundingThatIsSlowlyStoredIsNotUndone` and `TestAMemberOfAnEraWithoutALeaderDoesNotReadItsLogAgain`. Each cause has a mutant.
The run at full size was not repeated.
