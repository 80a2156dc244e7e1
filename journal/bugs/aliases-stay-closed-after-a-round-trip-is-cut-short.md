# Aliases stay closed after a round trip is cut short (open)

**Found by** an independent tester of [the fix for opposite moves](a-rollback-across-opposite-moves-lost-sessions.md) (a model).

**How it showed.** Three groups exchanged hash slots, and went back. `recover --all` was killed once group 0 was founded, and the others restarted on their latest disks.
Each hash slot had one owner, but group 2 gave a wrong route. The repair of aliases made no progress in any run, even after `move --finish` or `move --renew`.

**Cause.** Not established. A second reader (a model) found that either command, followed by a restart of all data voters, mends it (3 runs of 3). The other order did not (one run). That suggests a route that only their memory holds.

**Fix.** None was tried: it was found too late. That fix stays, since without it such a rollback loses sessions.

**Test.** A script of `TestOpenBugOfEachScript`.
