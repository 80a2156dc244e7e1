# A write behind unread replies has its group probed

**The test.** `proxy.TestAWriteBehindRepliesThatWaitForAReadIsAnsweredWithinTheTimeout` read nothing for the timeout and a second, and then wanted four replies at once.

**Why it was wrong.** Its write cannot start until the large reply before it is read. So it demanded that the write be refused untried, whatever the state of its group, which [was a bug](../bugs/a-write-behind-many-reads-is-applied-again.md).

**Why the new one is as strict.** It wants the same replies. The first three are due a second sooner, and the last at the same time as before.

A second reader (a model) found it as strict: the same replies, and none is due later. The last second now follows the read, so the write need not be refused before that.
