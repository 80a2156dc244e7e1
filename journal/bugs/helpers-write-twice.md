# The helpers for Python and Node.js applied a write twice, or called an applied write refused

**Found by** the outside review of `6876a3c`.

**How it showed.** A client with the `write()` of [the page on libraries](../../docs/start/redis-libraries.md) heard nothing for longer than the window of IDs. Its library then resent the write, which replaced a newer value.
And with three followers frozen, `write()` raised `CLUSTERDOWN` or `MOVED` for a write that was then applied.

**Cause.** The helpers bounded their attempts but not their time, and the libraries had no timeouts. They swallowed `UNKNOWN`, and passed on the next error as if it spoke for every attempt.

**Fix.** The libraries have timeouts, and resend nothing whose reply was lost. The helpers repeat for 20 s, which is inside the shortest window. After any failed attempt, only a result or a failed condition is an outcome.
Anything else is "may or may not have been applied".

**Cost.** A helper gives up after 20 s. Bad input or `OOM` after a redirect or a lost connection is reported as in doubt, with that error as the cause.
A process that freezes between its look at the clock and its send can still be late. Only `CLIENT DEADLINE` prevents that, and these libraries give no hold on the connection for it.

**Tests.** `docs.TestAHelperGivesUpInTimeAndLeavesNothingToBeResent` and `docs.TestAHelperDoesNotCallAWriteInDoubtNotApplied` run the page's own text.

**A second reader** ran the tests four times on a crowded machine, and both helpers on connections that had been idle for 27 s. None failed.
