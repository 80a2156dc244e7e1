# In the proxy, a second outage held a pipeline for a second timeout

**Found by** a reviewer (a model), by reading.

**How it showed.** A pipeline waited for one dead group, and another was killed just after its probe. A program whose timeout was 2 s above the proxy's sent it all again, and an `INCR` in a third group was applied twice (the script (in `journal/scripts` of `edbca18c`)).

**Cause.** A command got a whole new timeout if its group had answered a probe. So did one behind a group that had come back just in time.

**Fix.** Once a timeout has passed since its arrival, a command goes on only while its groups answer. After half a second of silence it is withdrawn. The Go client does that only if no voter can have applied it, so `ERR not applied` stays true.

**Not chosen.** A shorter deadline. It leaves a sent write's outcome unknown, and so ends the connection, after which a library resends too.

**What remains.** A write that its group received just before it failed has no true reply until that group is back, nor has a `DEL` that has deleted some of its keys. Those still wait.

**Cost.** A failover of over half a second now fails such overdue commands.

**Test.** `TestAGroupThatFailsAfterItsProbeCostsNoSecondTimeout`, `TestAGroupThatIsDownBehindOneThatReturnsCostsNoSecondTimeout`, `TestAWriteIsWithdrawnOnlyIfNoVoterCanHaveAppliedIt`.
