# go-redis reported success for a `Watch` that never ran

**Found by** an independent tester, on real processes.

**How it showed.** Eight goroutines incremented counters with `ClusterClient.Watch`, with the settings and the retry rule that the documents give. After one `muster move`, `Watch` had returned nil 1,443 times, and the counters held 197.

**Cause.** When go-redis 9.24 follows a redirect of a `Watch`, it forgets the error. If that attempt was its last, it returns nil. The documents' `MaxRedirects: -1` makes every attempt the last, and with no error nobody reloads the map.

**Fix.** A voter cannot know which attempt is the last. So a client that names itself go-redis gets `TRYAGAIN` in place of `MOVED`, both for its `WATCH` and while it watches keys. `Watch` then returns that error.
The client of `goredis.New` reloads its map when it gets one. A go-redis that gives no name [is refused its `WATCH`](a-sound-client-is-refused-its-watch.md) already.

**Cost.** `Watch` no longer follows a change of leader or a move by itself. It fails until the program calls `ReloadState`, another command is redirected, or go-redis reloads its map unasked, which it does once a minute.

**Tests.** `test.TestGoRedisReportsNoWatchAsDoneThatNeverRan` and `frontend.TestOnlyGoRedisGetsNoRedirectAndOnlyWithinAWatch`.

**A tester** reran the first case: `Watch` returned nil 863 times, and the counters held 863. A go-redis that is given another name is not covered, so the documents now say which name to send.

## Under another name

A go-redis that was given another name still got `MOVED`. Withholding the redirect from every library was built first, since it needs no name.
**It broke redis-py 7.4.** After a move, 100 of 100 watched transactions failed with `TRYAGAIN`, against none before, since only `MOVED` makes it reload its map.

So the rule goes by spelling. go-redis's `Watch` writes the command in lower case, which a program cannot change, and redis-py writes capitals.
Another named library that writes lower case, and never reloads its map unasked, would be stuck as redis-py was. None is known to us.

`stock.TestALibraryFollowsAWatchedKeyToAnotherGroup` guards the other side.
