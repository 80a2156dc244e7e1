# With ioredis, a change of leader between `WATCH` and `EXEC` lost an update

**Found by** the outside review of `6876a3c`.

**How it showed.** ioredis watched a key and read 0. Another client added 100, and the leader was killed. The transaction set the key to 1, with no error anywhere.

**Cause.** ioredis sends the transaction to the new leader, on a connection that has no watch.

**Fix.** A voter refuses the `WATCH` of a client that has named itself ioredis with `CLIENT SETINFO`, and the transaction that follows it. The error names `IFVERSION`.

A second reader found that this missed ioredis 4.31 and 5.4, and its fork iovalkey 0.4, which gave no name. All of them begin a connection with a bare `info`, to see that the server is ready,
so a connection that has given no name and begins so is now refused too. With their default settings, and with `disableClientInfo`, those three and ioredis 5.11 and 6.2 then had their `WATCH` refused by a real group.

That still missed a nameless ioredis with `enableReadyCheck: false`. Its `watch` method writes the command in lower case, so a nameless client that does so is now refused too.
With no name and no ready check, ioredis 4.31, 5.4 and 6.2 and iovalkey 0.4 then each had it refused by a real group.

**Cost.** Programs that use ioredis with `WATCH` must change, even those that never met a failover. Another client that has no name and begins with a bare `info` is refused `WATCH` until it gives one.
So is one that writes `watch` in lower case, such as go-redis with `DisableIdentity`. `goredis.New` had that setting, and now gives its name.

**Still open.** A library that does the same and shows none of these signs is exposed. So is such an ioredis if its program writes `call("WATCH")`, which all four were allowed.
Take two runs. In one, a client watches a key, the leader dies, and the client sends its transaction on a new connection. In the other, that client gives up, and a second one on the same machine sends the same transaction, for which it never wanted a watch.
Every voter gets the same bytes at the same times, and the transaction must fail in the first run and succeed in the second. So replicating the watches would not help. Before the leader dies, the first client also looks just like one that keeps its watch soundly.
That leaves refusing every `WATCH` but those of libraries that are known by name to be sound. Refusing all nameless clients was built, and undone. It takes `WATCH` from every sound client that gives no name, such as a program that writes the protocol itself,
and failed seven of the front end's tests, among them the transcripts of commands. Among the libraries that were tried, it would have added only that one spelling.

**Tests.** `frontend.TestALibraryThatCannotKeepAWatchIsRefusedOne`, `frontend.TestANamelessIoredisIsKnownByItsGreeting`, `frontend.TestANamelessClientThatWritesWatchAsIoredisDoesIsRefused` and `client.TestTheGoRedisClientOfAFleetMayWatch`, and `frontend.TestALibraryThatDoesNotNameItselfCanDropItsWatch` for what remains.

**A third reader** saw that cost with go-redis: with `DisableIdentity`, a connection that began with `Info` was refused its `WATCH`, and with the default settings it was not. The Go client, the proxy and the sweeper send voters neither command.

**A fourth reader** tried the rule for lower case on a real group. go-redis 9.24, rueidis with and without its name, redis-py 4.3 and `redis-cli WATCH` were served.
**go-redis 8.11 was refused with its default settings,** since it never gives a name, and so was `redis-cli watch`. It was served once its `OnConnect` sent a name. Its first command is the same `watch` as that of a nameless ioredis, so the rule was kept.

The argument above assumes that the second client's transaction must succeed. A leader could refuse it, if the watches were in the log. But it would have to refuse every unwatched transaction on that hash slot for ever, since the first client may come at any time and cannot be told from others.
Refusing them for a minute or so would narrow the bug, at the cost of a write for each nameless `WATCH`. That was not built.

Refusing in both runs is no way out either. Only a list of names could pick out the libraries that keep a watch, and the name proves nothing: go-redis sends a transaction without its watch too, if a program calls `WATCH` on the pool and not on one connection.
So the only sound refusal is of every `WATCH`, which would remove a promised command from every program that uses it rightly.

The refusal of sound clients is [an open bug of its own](a-sound-client-is-refused-its-watch.md). That entry says why the lost update was worse.

## GLIDE, and a real Redis

GLIDE 2.6.2 has the same fault. It read 100 under a watch, the leader restarted, another client wrote 500, and its transaction wrote 101. Its `WATCH` is now refused too, by the prefix `Glide` of its name. Only its Node.js build was run.

We looked again for a rule without names, and found none that is sound. Remembering cut watches in the log needs a rule for forgetting them. By time, a late transaction gets through. At the first refusal, a second caller's does, or the same library's resend.
At the next `WATCH` of that key, so does any transaction that another caller has overtaken.

What remains is a limit: `stock.TestSomeLibrariesDropAWatchInAFailover` shows both libraries losing the update on a real Redis Cluster.
