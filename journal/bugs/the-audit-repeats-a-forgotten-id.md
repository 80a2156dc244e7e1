# The audit repeated writes after their IDs were forgotten, and blamed the store

**Found by** the audit.

**How it showed.** With seed 4701, at load averages of about 600, the audit reported 4 lost writes and 44 breaches of linearizability. Writes that readers had seen at once were recorded as `FENCED` 243 to 266 s later.

**Cause.** Half of the audit's calls through the Go client have an `ID` of the audit's own and a deadline of under a second. After `ErrUnknown` it called again, with no limit of time.
A repeat must begin within 120 s of the first call, and the `ID` is forgotten after 225 s. A later call is a new write, so `FENCED` was the true answer to it. The audit took it for the outcome of the first.

**Evidence.** The audit logs each `ErrUnknown`.

- The ten breaches that it printed are on six keys. Three name the late write, whose first call the log shows to have timed out within 54 ms. The other three keys each have about 110 to 130 such calls, which begin when the unexplained write appeared and go on for 244 to 257 s.
- Of the keys that are seldom used, 42 have such a series of over 225 s. The other 38 breaches were not printed, so they could not be matched one by one.

**Why four minutes passed.** No call hung: each of those that were logged ended by its own deadline. No write with a long deadline ran out of time in the whole run.
The audit's own connections waited 0.5 to 1.2 s for replies as this began, which is longer than nearly all the short deadlines. An abandoned call keeps one of the client's 80 places until its reply comes, so most repeats got `ErrOverloaded`.
From 690 to 780 s the client still sent 25 of these calls a second, so its places came free within about two seconds. Most of the series ended together at about 870 s, whatever their age.
The replies were probably slow for lack of CPU, since restarts took 15 to 35 s to settle. The logs do not prove that.

**Fix.** A write that is still in doubt as its window ends is recorded as [in doubt](the-audit-skips-sessions-in-doubt.md), and counted.
The main load on the audit's own connections, and the deletion of a session with an alias through the Go client, have since got the same limit.
Its single calls (`link.call`) still repeat without one, since each of their many callers would have to account for a write in doubt. They wait 1 to 5 s for each reply, and a late repeat there could fail a run, but not pass one.

**Cost.** None to users, since nothing in the store or the client changed.

**Test.** `TestTheAuditRepeatsNoWriteAfterItsWindow`. Without the fix it gives the same two messages about linearizability as the run did.

**Obsolete.** The audit, and that test, went when it was [merged into another checker](../one-outside-checker.md). Its clients stop resending well inside the window.
