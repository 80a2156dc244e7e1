# A repeat with the program's own ID could outlive that ID in the proxy

**How it showed.** It was found by reading, as a twin of [the repeat that outlived the window](bug-repeat-outlives-the-window.md). A `SESSION` write with an `ID` could wait in the socket of a frozen proxy,
or behind other commands under a long `--timeout`, and was then sent as if it were new.

**Cause.** A call's time began when the proxy handed it to the Go client.

**Fix.** For such a write it counts from when the proxy read it. If the proxy has just been frozen or suspended, it counts from when that began. Other commands get their IDs from the proxy, and may wait for any time.

**Cost.** For two seconds after a stall of over 90 s (15 s with the shortest window), even a new write with its own `ID` gets `ERR not applied`. An idle proxy wakes once a second.
A repeat that stays in the kernel for longer than those two seconds, behind a pipeline of over 128 commands, is still taken as new. So is one that a cut holds up on its way to a proxy on another machine.

**Tests.** `proxy.TestAWriteWithItsOwnIDIsAsOldAsTheStallThatItMayHaveWaitedFor` and `client.TestAWriteThatWasReceivedLongAgoIsNotSent`.

**A second reader** found no other gap by reading, and added the two above to the README's known issues.

**Those two are open,** and `proxy.TestOpenBugARepeatThatWaitsOutsideTheProxyIsTakenAsNew` shows both. In each the proxy reads the same bytes at the same time as for a first attempt that was just sent.
Two cautious rules were weighed and not built. One would date a write from the connection's last command, as a voter does, and would fail the first write of every idle program.
The other would date it from when the socket was last found empty, and would fail every such write of a bulk load that lasts for minutes. The proxy's programs do not retry an error.
