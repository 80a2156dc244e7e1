# The proxy's timeout did not bound a command that waited behind another

**Found by** the outside review of `6876a3c`.

**How it showed.** With a timeout of 4 s in the proxy and 6 s in the program, a pipeline of two `INCR`s on one hash slot was unanswered at 6 s. The library sent it again, and a counter ended at 2.
And with one group down, its commands piled up until the proxy read nothing for any group.

**Cause.** A command's time began only when the earlier ones on its hash slot had ended, so the nth had n timeouts. All groups shared one bound on commands in progress.

**Fix.** The time runs from when the command is read, and covers its wait for room. Once a command has timed out, those that left the socket with it share its time.
That alone would still let a group that is down fill the bound for one timeout. So one group may take half of it, and all the groups that are not answering a quarter.

**Cost.** One group can have about 4,000 small commands in progress in place of 8,000, which is as many as the Go client sends it at a time. Speed was not measured.
A pipeline that is still in the kernel's buffer has not been read, so the advice on timeouts covers only 128 commands.

**Tests.** `proxy.TestAPipelineIsAnsweredWithinOneTimeout`, `proxy.TestListingsOfAGroupThatIsDownLeaveRoomForTheOthers` and `proxy.TestGroupsThatAreDownLeaveRoomForTheOthers`.

**A second reader** sent 3,000 pipelined writes to one key through a real proxy, and none timed out. A pipeline on one hash slot now fails in part if 128 writes in a row take longer than `--timeout`.
