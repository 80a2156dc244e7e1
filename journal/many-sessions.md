# Many sessions at once, and few groups for each process
<!-- topic: the Go client -->

## The problem

When hundreds of client processes each call every group, nearly every call is a packet of its own, and [the tail suffers](standard-load.md). An application could avoid that in two ways,
and the client helped with neither: by keeping each subscriber on an instance that calls few groups, and by sending together the calls that it has together, as in a take-over or an audit.

## Which group a key is in

`GroupOf` reads the client's map. That map is corrected by redirects and never on a timer, so it would stay old for ever in a load balancer, which makes no calls. `Placements` therefore fetches it
every two seconds, but only while someone iterates. A notice from the voters would be quicker, but a stale placement costs only a few more packets, so we added no command.
The answer is a value that never changes, because a balancer needs `Groups` and `GroupOf` to agree with each other.

## Many sessions

| option | |
|---|---|
| A new command that carries many writes | It would need its own limits, permissions, shares and feature level. A pipeline of ordinary commands already becomes one log entry |
| A goroutine for each session, inside the client | It is what applications did. Each collection scans those stacks, and the calls leave in as many writes as the scheduler happens to make |
| **Queue a group's calls under one lock, and wait for them on one goroutine** | chosen |

Only the last was built. The risk was a second copy of the rules for repeating a write, on which "exactly once" rests. So the body of that loop became one function, `settle`, which single calls and batches share.
A batch repeats all its unsettled calls together, after one pause. Repeating them one after another would be simpler, but would make a failover cost a round for each.

Aliases are reserved in a batch of their own first. A write whose alias is contested takes several more steps, and takes them alone, on a bounded pool of goroutines.

`TestABatchTakesOneWriteAndOneGoroutineForEachGroup` sends 1,000 creates to two groups in two writes. A batch allocates more than single calls do, since it keeps each write until `Send`:
9 allocations and 640 bytes for a touch, against 5 and 300 (`go test ./client -run none -bench Thousand -benchmem`). We have not measured what either feature does to a whole fleet's p99.
