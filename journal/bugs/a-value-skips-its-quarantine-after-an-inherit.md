# A pool's value skipped its quarantine after an INHERIT

**Found by** an independent tester (a model).

**How it showed.** Session `a` took a value and passed it to `b`, which then ended. In the quarantine, a new session `a` was given the value.

**Cause.** A quarantine let in the key that the reservation names. The pool's group takes no part in an `INHERIT`, so that key need not be the last holder.

**Fix.** From feature level 8 a quarantine lets in no key.

**Not chosen.** The session's group could remember each value's last heir until the revocation, and put that in the receipt. That is new state in snapshots, parcels and backups, and a new form of receipt.

**Cost.** A subscriber with a fixed address, who comes back under the same key, waits out the quarantine too. Such addresses belong in a pool that has none.
Until the sweep has begun the quarantine, the key that took the value can still renew its reservation, since that looks just like the retry of a write.

Four ways to close that were worked out on paper, and none was built.

| way | why it fails |
|---|---|
| refuse renewals in a pool with a quarantine | any sweep may revoke a waiting token. Its writer must then renew, or a chosen address would go into quarantine unused |
| the heir's end revokes the token | a renewal gives a newer one |
| the sweeper renames the reservation after the heir | an heir that ends before the next sweep leaves the window as it is |
| the sessions' group keeps a mark until the revocation | a renewal between the sweeper's read and its release outlives the mark. To keep the mark longer, that group must learn of the release, which is a third step for every alias |

**Test.** `session.TestAQuarantineKeepsOutTheKeyThatTookTheValue`.

## A second look

No rule that uses only today's state can close it. In one run `a` takes a value, leaves it unused, and reserves it again, as `KeepReady` does every five seconds. In the other `a` uses it, `b` inherits it and ends, and `a` reserves it again.
The pool's group has seen the same commands in both, and the sessions' group is left with no session and no revocation. The first must succeed, so the second does.

So the sessions' group must remember something, and the token must tell it two things: that the pool has a quarantine, and which take the token goes back to. Without the first it would refuse the fixed addresses of a pool that has none.
Now that [revocations are kept by alias](one-users-revocations-refused-anothers-tokens.md), three more ways were worked out, and none was built.

| way | why it fails |
|---|---|
| a renewal returns the first token, which the heir's end revokes | a value that is kept ready soon falls under its hash slot's floor, and no renewal could then mend it |
| a renewal's token is odd, and the heir's end is noted among the recent revocations | at over 800 revocations a second the note goes before the sweep comes. In a quiet group it stays, and refuses a later, honest renewal |
| a token also has the number of its take, and an `INHERIT` notes that number until an hour after the sweep | **this one would work.** It needs a longer token, which every group must read before any issues one, and a table without a bound in snapshots and parcels |

## A third look

Three more ways were worked out on paper. None was built.

| way | why not |
|---|---|
| refuse a renewal once the reservation is older than the sweeper's grace | the first token still works until the sweep, and a take, an `INHERIT` and an end can all fall within the grace. It only narrows the window |
| refuse `INHERIT` of a value whose pool has a quarantine | the sessions' group cannot tell such a pool. To refuse it for every pool would break handovers that work today |
| the heir's end leaves a mark that refuses the alias. A sweep that meets one releases whatever token that take has now, revokes that token, and clears the mark | it needs no longer token. But a release that ignores the token rests on the mark alone, so a mark that a `recover` or a move mislaid would give one value to two sessions, which is worse than this bug. It also holds up fixed addresses in pools with no quarantine, and is a new table in snapshots and parcels |

## The likeliest way, built

[The patch](../patches/a-token-names-its-take.diff) gives each token of a pool with a quarantine the number of its take. The session keeps that with the alias, and an `INHERIT` spends it.
It has the longer token, a new kind of label, and the table in snapshots and parcels. It closes the plain case, and the other tests of the store pass. Its own tests show how it fails:

| variant | failure |
|---|---|
| a spent take is never forgotten | 10,000 handovers left 10,000 entries after their values had been released. A pool of IPv6 prefixes never repeats a value, so the table grows for ever |
| it is forgotten at the sweep's revocation | a renewal that overtakes the release gets the value, as before |
| either | a restore makes each reservation afresh, with a greater number than its session has. That session's `INHERIT` then spends nothing that matters |

To forget it an hour after the sweep was not built. That leaves the third failure, and the bug itself for a longer quarantine.
The patch stays out, since it changes the form of tokens and of stored sessions, and still does not close the bug.

## A way that works in the store

Both failures come from naming the take. In [a second patch](../patches/a-token-names-its-quarantine.diff) the token has the length of the quarantine instead. The session keeps that with the alias, and so does its heir.
When an heir gives the alias up, its group refuses it for that long. The entry ends by itself. The pool's own quarantine begins later, so it seemed that no honest take would be refused: but see below.

It passes all four tests of the first patch, with the table empty after the quarantine. It stays out because it changes tokens and stored sessions, and these parts are missing:

- the feature level of ops, parcels and backups that have the new label, and what a group below level 8 does with the longer token;
- the length in the tokens of `ALIAS.SCAN`, and for an alias that a write adds with `RESERVE`;
- an index by deadline, since every entry now walks the whole table, and a charge to `max_store_mib`;
- any test of its snapshots, parcels or tokens, and any run on real processes.

### It also refuses honest takes

The patch counts one quarantine twice, in two groups, and is right only if the pool's count ends last. Otherwise the pool gives the value out, and the write that adds it gets `ERR TAKEN`, whatever its key.

| the pool's count ends first when | shown |
|---|---|
| the pool is replaced by one with a shorter quarantine, as the manual says to change it | in the store: an hour became a second, and a minute later a new take was refused for another key |
| the sessions' group is down for a while, since its log time then stands still | by reading |
| a lossy `recover` of the pool's group loses the quarantine | by reading |

That would put a refusal into plain use, to close a window in which no two sessions share a value. So the patch was not finished.
The next thing to try is to refuse only the key that the reservation named, which a session would then have to pass to its heirs. The longer token must also wait until every group is at level 8, since release 7 refuses it.
