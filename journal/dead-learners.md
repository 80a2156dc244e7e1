# A learner that dies
<!-- topic: failovers and restarts -->

A *learner* is a process that is catching up before it gets its slot's vote.

A voter that was killed before it was seated, and came back at another address, waited 10 s for its dead predecessor, or 20 s the second time. The leader cannot just drop a silent learner,
because a learner is silent while it reads its log. But a claimant that has the learner's seal or address is most likely its restart. So the learner then gets 500 ms and its reported disk time, as an
incumbent does. If that was wrong, the next learner gets twice as long.

A throwaway simulation moved one voter three times, at random moments, in each of 300 seeds. The time from its last start until it was seated fell from a median of 7.2 s (at most 10.7) to 0.3 s (at most 1.9).
With power cuts that kept their addresses, the same simulation never took over 2.1 s, even before the change. So **the 21 s seen in real power cuts was not reproduced**. The [needless snapshots](restarts.md#the-restart-that-took-79-s)
may explain it, since a snapshot is paced to take up to 16 s. Those cuts have not been repeated.

One of 2,000 random seeds then showed an older bug. A learner was abandoned as soon as it was silent and another process claimed from its address, and nothing doubled that time. That now takes a closed connection too.
