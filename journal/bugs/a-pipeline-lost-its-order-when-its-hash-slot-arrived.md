# A pipeline lost its order when its hash slot arrived

[The outside check](../runs/the-alarms-of-five-scenarios.md#a-pipeline-out-of-order) sent twelve commands on one list to a move's target. Eight got `MOVED`, the hash slot arrived, and four ran. A voter remembered a connection that it had refused as a follower, but not one that it had refused for a hash slot.

## Why the connection must end

Take two clients. One has read `MOVED` for its first write, resent it elsewhere, and now sends a second write. The other is still writing a pipeline of the same two, and has read nothing. The voter sees the same bytes from both, and with a pause the same times. TCP's acknowledgements show only what the client's kernel has. So it may serve neither, now or later. A connection that is refused for ever is of no use to a client that keeps it, so it has to end. Only when and how are open.

## Options

| option | outcome |
|---|---|
| Close after two redirects, or only if redirected while a parcel arrives | Not whole. Not built |
| Take a repeat of the redirected command as proof that the reply was read | Not whole: a pipeline may have `INCR` twice. Not built |
| Wait until the connection asks for the hash slot, answer `MOVED` to this very voter, and close | Built. go-redis, ioredis and redis-cli passed. redis-py failed a call with `IndexError`. The guess that rueidis would reconnect on such a redirect was wrong here: it got `EOF`. And a second reader (a model) showed against a mock that go-redis sends the two redirected writes to their two voters at once, and lost the order in 5 runs of 5 |
| Close without a reply when it asks | go-redis resends a whole pipeline after `EOF`, and would repeat the commands before that one. Not built |
| Close every such connection at the arrival | Whole, but cuts pipelines and transactions on other hash slots midway. Not built |
| **Close the idle ones at the arrival. Give the others `TRYAGAIN` when they ask, and then close** | Chosen. The first half only spares clients an error, and the second is what makes it whole |

A connection counts as busy for a second after a redirect, and a refused one ends only when all its input is answered. The voter's rule needs neither. They are there so that a pipeline is refused rather than cut.

## What is left

A library can still reorder what it resends. After `MOVED` and then a closed connection, go-redis 9.24 sends the redirected command where it was told, and the unanswered ones by its map, at the same time (read in `pipelineReadCmdsInView`). The second write then reaches the voter on a new connection, and cannot be told from another client's. By the argument above no moment of closing is known to be outside a pipeline, and a crash or a new leader cuts one in the same way. In a move it takes a pipeline whose first part was redirected, and which then pauses for a second, or pauses twice.

The second reader found the like in the code of rueidis 1.0.80: after `MOVED` for a write and `TRYAGAIN` for a read, it resends both at once, and the read can miss the write.

## The whole kind

- Single commands, queued commands and `EXEC` all note their hash slot, whether the front end or the group refused them.
- A command can be with the voter already as its hash slot comes back. It cannot be stopped, so it gets `UNKNOWN` (a read, `TRYAGAIN`) and the connection ends, as after any other refusal. That takes an arrival within one request's wait, and as a rule a whole move there and back.
- An acknowledgement waited for a write that a freeze had refused, but overtook one that was redirected a moment later. Both now stop it.
- A follower's link for relayed reads is an ordered connection, so its leader applies the same rule.
- Commands on **other** hash slots still run after a redirect. They are then for two groups, between which there is no order. To stop them would end a connection at every redirect.

## Cost

A connection that has been refused a hash slot keeps 2 KiB, or 4 KiB if it met a freeze. Others pay three tests of a nil slice for each command, which was not measured. A change of the map costs a pass over the connections.

In the tests of moves and resizes go-redis, redis-py, ioredis and redis-cli fail no call. rueidis does not notice that an idle connection has been closed, and fails one, so [two tests changed](../changed-tests/a-hash-slot-that-returns-closes-a-connection.md). The Go client and the proxy send `CLIENT UNORDERED`, and nothing is noted for them.

`TestAPipelineKeepsItsOrderWhenItsHashSlotArrives` and `TestNoCommandSucceedsThatWasWithTheVoterAsItsHashSlotCameBack` each have a mutant.
