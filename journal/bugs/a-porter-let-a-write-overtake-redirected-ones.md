# A porter let a write overtake redirected ones

**Found by** an independent tester (a model), in a record of clients' calls: 7 runs of 7, in 177 moves.

**How it showed.** A plain connection pipelined writes at a busy leader that lacked their hash slot, and got `MOVED` for each. The hash slot then arrived, and one later write was applied, with the reply `UNKNOWN`.
A client that resent the refused writes put older values over it.

**Cause.** `mustRedirect` asked twice where the hash slot was. A porter's view of the ownership was fixed for a whole read, but the routing map was live. If it changed between the two questions, the connection was not marked as spent, and the command went on. `EXEC` took the same path.

**Fix.** The map is part of a porter's view, so all that it reads of the voter is fixed for one read, or else is read under the voter's lock. Gossip can replace the map under the voter's own thread too, so `mustRedirect` also asks only once.
That is the only test of the map which lets a command through. The others only choose between two refusals.

**Cost.** A porter's redirects can be one turn of the voter out of date.

**Test.** `TestAMapThatArrivesDuringAReadLetsNoWriteOvertakeARedirectedOne`, which brings the map after each look in turn.
