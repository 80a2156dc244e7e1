# A repeat with the program's own ID could outlive that ID in the proxy, or on its way there

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** It was found by reading, as a twin of [the repeat that outlived the window](repeat-outlives-the-window.md). A `SESSION` write with an `ID` could wait in the socket of a frozen proxy,
behind a long pipeline, or on a cut link to a proxy on another machine. It was then sent as if it were new. In a test, the proxy overlooked a wait of over ten minutes.

**Cause.** A call's time began when the proxy handed it to the Go client.

**A first fix** counted from when the proxy read the write, or from the start of a stall of the proxy that had just ended. That missed the pipeline and the link.

**Fix.** The time counts from when the program may first have sent the write. A program with a backlog keeps the proxy busy, so once the proxy has waited for input for a while, it has read all that was sent before.
Package `inputage` has that rule, and [the voters use it too](a-stock-clients-relay-holds-an-attempt.md). A silence counts as a cut, except for a program on the proxy's own machine. The Go client sends no write that is too old, and its error says why.

On a real group with a window of 30 s, a firewall dropped an update's packets for 70 s while it was repeated and overwritten. Through the old proxy it then undid the newer write, and the new one refused it.
Meanwhile two programs sent 1.1 million writes with IDs, in pipelines of 1,000 and 20,000 for 50 s, and none was refused.

Dating a write from when the socket was last found empty was rejected. Refusals are quick, so they empty the socket for an instant while the rest of the backlog is still in the sender's kernel.

**Cost.** A new write with its own `ID` gets `ERR not applied` in three cases, in each of which 90 s becomes 15 s with the shortest window:

- for two seconds after the proxy has stalled for 90 s;
- if its connection has kept the proxy reading for 90 s, with less than 2% of that spent waiting, as a bulk load with IDs may;
- for a second after a program on another machine has been silent for 90 s.

Other commands get their IDs from the proxy, and may wait for any time. An idle proxy wakes once a second, and each read takes one more reading of the clock, which was not timed.
A relay or a frozen process of the program's own is [another entry](a-stock-clients-relay-holds-an-attempt.md).

**A second reader** found that [a slow link still hid a backlog](a-slow-link-hides-a-backlog.md), and fixed that.

**Tests.** `proxy.TestARepeatThatWaitsOutsideTheProxyIsAsOldAsThatWait`, `proxy.TestAWriteWithItsOwnIDIsAsOldAsTheStallThatItMayHaveWaitedFor`, `proxy.TestAWriteWithItsOwnIDIsNewIfNothingCanHaveHeldItUp` and `client.TestAWriteThatWasReceivedLongAgoIsNotSent`.

**Closed by [dated IDs](../dated-ids.md),** which replaced the guessing of age described above, and its tests. `frontend.TestAnAttemptThatWasHeldUntilItsIDIsForgottenIsTooLate` fails without them. The proxy passes on only dated IDs (`test.TestAProgramBehindTheProxyNeedsNoIDAndMustDateItsOwn`).
