# `Raw` accepted `WATCH`, and confirmed updates were lost

**Found by** an independent tester of the Go client (a model).

**How it showed.** Four goroutines made 400 watched increments through one client. All were confirmed, and the counter ended at 172.

**Cause.** All calls share a connection. Any goroutine's `EXEC` used up the watch, and a new connection dropped it.

**Fix.** `Raw` rejects every command that changes its connection, in a transaction too. It also rejects a command with no key and an empty transaction, at which it used to panic.

**Cost.** A program that needs `WATCH` must use package `goredis`.

**Test.** `TestRawRefusesWhatWouldChangeTheSharedConnection`.
