# After a hang-up, other connections overtook the rest of a long pipeline

**Found by** the outside check, in CI: `25 increments of "hung up 0", by a program that hung up, left 12`.

**How it showed.** A program sent 500 writes through the proxy, and hung up. Another connection then read a key on which 13 of them were still to come. Had it written, the older writes would have replaced its value.
None was lost. The check polls for a minute, which hid this while writes took 4 ms. In that run they took 200, since [the image was being built](../ci-lanes.md) on the same cores and disk.

**Cause.** A connection's writes became orphans, for which others wait, only when its reader reached the end of the input. The reader stops at 128 commands in progress.

**Fix.** When the intake finds the end first, it leaves a *will*: the hash slots of the writes that are still unread. A command on one of those waits for the reader to end, within its own timeout.

| option | why not |
|---|---|
| Start every command at the hang-up | Each takes 8 KiB, so memory would have no bound |
| Have everybody wait | One dead group and one impatient program would stop all the others |
| Wait as a job, like those behind orphans | The waiters would hold the room that the will's own writes need |
| Drop what has not started | The manual promises that it is applied |

**Cost.** A will has 16 KiB. A program that half closes its socket after a bulk load holds up those hash slots until the load ends. As on one Redis server, a program that does not wait at all can still overtake itself: the intake looks after 100 ms.

**Tests.** `proxy.TestWritesThatHadNotStartedWhenTheirProgramHungUpComeFirst` and `TestTwoProgramsThatHaveHungUpDoNotWaitForEachOther`.
