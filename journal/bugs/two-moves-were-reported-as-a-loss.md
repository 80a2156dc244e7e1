# Two moves were reported as a loss

**Found by** an independent tester of the Go client (a model).

**How it showed.** A key moved in, `Raw.Transact` only read it, and it moved again. The next call gave `ErrLost`.

**Cause.** A voter leaves out a position that has not changed, so the client gives each write the connection's latest. But the voter took this one for a read, and the latest was from before the hash slot arrived.

**Fix.** A voter gives a position for any command that came with `ONCE`. The client keeps none for a transaction whose commands all got `ERR`, which may never have reached the store.

**Cost.** None. A transaction of nothing but malformed commands and `PING` or `ECHO` still takes the connection's position.

**Test.** `client.TestARawWriteThatWritesNothingIsNotLostInAMove`.
