# redis-py may not watch

Two tests used redis-py as a library that watches and needs its redirects. Its `WATCH` [is now refused](../bugs/three-more-libraries-dropped-their-watch.md).

- `frontend.TestOnlyGoRedisGetsNoRedirectAndOnlyWithinAWatch` gives the name of rueidis in those two cases, and requires the same replies.
- `stock.TestALibraryFollowsAWatchedKeyToAnotherGroup` replaces the test that redis-py does so. It has phpredis do the same, and also requires that a move during a watch is not followed.
