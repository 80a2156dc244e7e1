# A follower with a stalled disk took unbounded memory

**Found by** an independent tester (a model).

**How it showed.** With `max_store_mib = 64` and 21 MiB of data, a follower whose disk took 0.1 MiB a second gained 3 to 6 MiB a second, and passed its bound of 384 MiB within two minutes.

**Cause.** A leader that probes sends the same append at every heartbeat. Each answer waited for the next write, in a queue with no bound. An answer's `To` points into the append that it answers, so each kept a whole append alive.

**Fix.** A write keeps only the latest answer of each kind for each peer. Raft takes the others for lost. A snapshot that is replaced before it is written has its view closed at once.
The other queues on that path have bounds already: entries by the leader's window, committed entries by the backlog's size, and snapshots by one that is being written, one that waits and one that arrives.

**Cost.** None. A follower sends fewer messages after a slow sync.

**Test.** `TestAStalledDiskKeepsOneAcknowledgementWaiting`.
