# A flood reads its replies in step

With seed 9502, the outside check's `overload` reported four lost writes. The record shows that each was one of a connection's first two `RPUSH`es, and that its "reply" was `OK`, which no `RPUSH` gives.
The flood's first read had timed out on the login's deadline of 2 s, before its sender had set a new one. It then read on, two replies out of step.

It now sets the deadline first, and trusts no reply after a failed read. The load, the faults and the judge are the same.

**Second reader: weakened.** It read all 6,000 replies before it stamped any. Each write then seemed to last until the flood's end, which allows more orders.

**Made strict again.** Each reply is stamped as it arrives, and none is trusted after a failed read. [The journal](../runs/promises.md#seeds-from-9601) has its runs.

**A further reader: as strict as at first.** Each call ends when its own reply is read, and a reply that was not read counts as unknown. The login's reply is now checked too.
