# The whole carrier, with witnesses
<!-- topic: speed -->

## The questions

One machine cannot answer these, since it has no network, and cannot make 850,000 calls a second beside the voters.

1. Which layout is cheapest? On one machine, fewer and larger groups always win. But a leader's machine must carry all of its group's packets, and a witness's leader
   all the bytes that its groups write. How large may a group be, and how many may share a witness? A tenth of the load, on about 30 machines, can say.
2. Does that layout hold a write p99 of 15 ms at 850,000 commands a second, with 9 million sessions and 200 clients, and through a drain, a pause and a loss of power? That takes the whole load.
