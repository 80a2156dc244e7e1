# A watched key that has moved

`TestATransactionWhoseWatchedKeyHasMovedGetsANullAndNoRedirect` requires `MOVED` for a second `WATCH`, and its connection is one of go-redis, which [now gets `TRYAGAIN`](../bugs/go-redis-takes-a-redirected-watch-for-success.md).
The connection now gives another library's name first. The test's steps and checks are otherwise unchanged.

A second reader found it as strict. It still requires the null reply, the `MOVED` and the unchanged balance, though no longer on a connection that calls itself go-redis.
