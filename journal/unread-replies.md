# A client that never reads
<!-- topic: overload and abuse -->

Voters speak [Redis's protocol](client-protocol.md), in which a client may send any number of commands before it reads a reply. One that never reads must not use up a leader's memory.

Stopping its input is not enough. A 20-byte `GET` can have a 1 MiB answer, and the voter answers a whole request at
once, so 8,192 commands already let in could become 8 GiB. The options were:

- *Let few commands in.* That makes every pipeline slow for the sake of a rare one.
- *Drop the connection*, as Redis does at its output limit. Every write in flight then becomes "unknown".
- *Refuse the reads that do not fit* with `TRYAGAIN`. That is always true of a read, and writes keep their replies,
  which are small. Chosen, with dropping as the last resort for all connections together.

The threshold for stopping input is as high as 16 MiB because go-redis and redis-py write a whole pipeline before they
read any of it, and would deadlock against a low one.

An oversized value is read past, not buffered, and gets `ERR` on a connection that still works. Closing would look
like a lost reply, and the client would send the value again.
