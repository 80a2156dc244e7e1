# Expiry events
<!-- topic: sessions and commands -->

A network function must free what a session held when it expires, so it needs to hear of each expiry at least once.

## Expiry events are opt-in, with cursors in the group

Keeping events always would cost every voter memory for a feature that most never use, or need a bound too small for a
mass expiry. So a group keeps them only for named consumers, and only until those acknowledge. That also puts the
cursor where a consumer's successor can find it. Events are numbered without gaps, so "you missed 7" is a subtraction.

## Events in a mass expiry

The bound of 64 MiB was meant for a consumer that had gone, but sessions expire faster than any consumer reads: a prompt one missed 29,152 of 100,000.
It now misses none. An event takes no more memory than its session did, so keeping it costs nothing new. The hard part is that all voters must agree
on who is still there, and an idle consumer only reads, which they do not see.

The first design, not committed, started a timer when events began to wait. That also kept everything for a consumer that had subscribed and never read.
Instead the leader logs one read in every twenty seconds, as an acknowledgement of nothing with a TTL. The TTL is in the log, so old logs, which have none,
drop the same events as before. Holding sessions back from expiring until the feed had room was not built: it would let one consumer delay all the others.

An `ID` on `EXPIRED.UNSUBSCRIBE` would stop a delayed copy only if another copy had arrived first, and only for two minutes. A version that every
subscription changes stops it always, at the price of one read.
