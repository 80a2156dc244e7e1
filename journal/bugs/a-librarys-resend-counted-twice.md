# A library's resend counted twice through the proxy

**Found by** an independent tester (a model), on real processes. It had been [known, and left](../the-proxys-order-and-resent-commands.md).

**How it showed.** Three voters were frozen for 12 s. With its default settings, go-redis made 5,142 calls of `INCR`, none failed, and the counter was 5,174.

**Cause.** The library's timeout is shorter than the proxy's. It hangs up and sends the write again, and the proxy applies both, as it promises.

**Fix.** A resend and a second, honest write are the same bytes, so the second can be neither dropped nor answered with the first one's reply. But an error is true of both.
When a program hangs up after half a second without a reply, or the proxy closes a connection, the unanswered writes that would count twice are remembered for five seconds. For each, the next that is just like it gets `ERR RESENT`.
It gets that at once, so that the library does not time out and send a third. A program that hangs up within 100 ms of such a write is not waiting for its reply, and its write is applied.

| option | in the tester's case | |
|---|---|---|
| **Refuse the resend** | no counter exceeded its calls. go-redis and rueidis each had 32 failed calls, and ioredis and redis-py none | |
| A `--timeout` of 2 s | no counter exceeded its calls. Each of the four libraries had 64 to 80 failed calls, and those writes were not applied | Every outage of over 2 s then fails writes, even of programs that would have waited, or that never read a reply. Kamailio's 1 s is shorter still |
| Withdraw a hung-up program's writes if their group is late | not built | It drops writes that the proxy promises to apply, and cannot withdraw one that a frozen leader has received |

**Cost.** An honest write that is just like one that was given up gets the error in its place, once. A call that meets an outage now fails where it succeeded twice.

**What remains.** These still count twice.

- The commands of a resent pipeline that had already been answered, or had not begun, and a write whose reply was sent just as its program gave up.
- A resend to another proxy, or straight to a voter. A new leader never sees the old connection end.
- A resend whose error an honest write just like it has taken, if that write is then repeated.

**Tests.** `proxy.TestAResendIsRefusedOnceForEachWriteThatWasGivenUp`, `proxy.TestAResendAfterTheProxyHasClosedAConnectionIsRefused` and `proxy.TestAWriteThatCannotBeAResendIsApplied`.
