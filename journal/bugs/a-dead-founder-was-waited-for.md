# A dead founder was waited for

**Found by** the author of [a related fix](a-founder-that-reaches-no-witness-is-chosen-again.md) (a model), by reading. The simulator then showed it.

**How it showed.** Six roll calls had failed, and the seventh's founder was killed and stayed dead. The other four waited out the whole timeout, which had doubled each time, and then doubled it again.

**Cause.** A promiser probed a process of its roll call only when another claimed that slot.

**Fix.** It also probes one that has closed its links. If that is gone, it waits only the first timeout, about 4 s, and that lengthens no timeout which is already longer.

**A founder whose host has gone dark** was thought to look like a slow one, which must be given longer each time. But a slow one's kernel still accepts a connection. Once a timeout has been lengthened, promisers now try the founder's port every two seconds, and give it only the first timeout if that fails.
A firewall looks the same, so each promiser does that once for each address, and a slow founder gets its time in the end.

**What stays.** The roll call itself is lost, since its ballot names the founder, and it takes the first timeout to give up. A founder that reaches no witness [costs one roll call too](a-founder-that-reaches-no-witness-is-chosen-again.md), since a silent witness looks like a slow one.

**Cost.** One probe for each disconnection during a roll call.

**Test.** `TestNobodyWaitsLongForAFounderThatStaysDead`, `TestNobodyWaitsLongForAFounderWhoseHostGoesDark` and `TestASlowFounderThatSeemsDarkIsGivenLongerInTheEnd`.
