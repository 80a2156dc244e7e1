# One address went to two sessions

**Found by** three independent testers (models).

**How it showed.** A pool was deleted and created with another range, and its old range went to a second pool. `KeepReady` and `POOL.READY` went on giving values of the old range, however much later, and the second pool gave the same ones.
Separately, a session reserved `2001:db8:a:1:0:0:0:0/64` by name, and the pool then gave out `2001:db8:a:1::/64`. An alias that lacked the proxy's database prefix did the same.

**Cause.** Only a take looked at the pool. `ALIAS.RESERVE`, which also renews a ready value, accepted any name, and a name that was not exactly a pool's counted as an ordinary alias.

**Fix.** From feature level 8 the store reserves an alias that has `@pool:` in it only if an existing pool would give out that very alias. That covers renewals, late tokens, chosen values and `RESERVE` in a write.
The repair after a recovery is exempt, and a session keeps what it carries. A client, and so a proxy, also drops its ready values as soon as it has itself deleted their pool.

| option | why not |
|---|---|
| accept other spellings, and store the shortest | the token, the look-up and the description would each need the same rewriting, and a wrong database prefix would still pass |
| give a ready value up after a fixed time | it mends only the Go client, and puts idle values into quarantine |
| refuse the token of an earlier pool | the session's group judges a token, and knows nothing of the pool. Asking would cost the round that a ready value saves |

**Cost.** One search for the mark in each alias that is reserved, and one look-up of the pool if it is there. An ordinary alias can no longer contain `@pool:`.
A value that was taken before the change stays usable until it is swept, like one that a session carries. Another process's ready values last for up to five seconds.

**A second pool could still give such a value,** or one that a session had kept. Voiding the first pool's tokens would not have helped, since the write may come just before that. So the second pool is what must wait.
The Go client and the proxy now ask every group for `POOL.STRAYS` before they create a pool of addresses, and refuse while there are any. A lost value can never be reserved again, so an answer of none stays true, [unless a session comes back](a-recover-brings-back-a-stray.md). On real processes a value that was taken and never used held its range for 15 s.

| option | why not |
|---|---|
| the new pool's group checks | the first pool is as a rule in another group, and a voter asks no other while it handles a command |
| refuse `DEL` of a pool that has reservations | that is the documented way to change one |
| count integers too | pools of TEIDs and of SEIDs rightly share a range, and deleting one would block the other |

It costs every group's answer for a new pool. Two overlapping pools that are both deleted keep each other from being created again until their sessions end.

**Programs that send `POOL.CREATE` straight to a voter** made no check. The leader now makes it for them. It reads no further on that connection, waits for its earlier commands, and asks every group over links like its sweeper's.
That is before the command is proposed, so no replica waits. On real processes with TLS it took about 10 ms for three groups, and 3 s to refuse while one was down.
The Go client's own check stays, since it can wait for a group without holding up its other calls. A leader whose sweeper cannot reach some group now creates no pool of addresses, even for a client that can.

**Integers are left, and no fix is possible.** Take a pool `a` of 1 to 9 which is deleted while a session has its 1, and then a new pool `b` of 1 to 9. In one run both hold TEIDs, and `b` must be refused. In another `b` holds SEIDs, and
release 7 documents it as right. The commands are the same, since a pool's name is all that says what its numbers are. Refusing both would let any function's deleted pool of small numbers keep every other function from starting.
And no refusal could make numbers unique across pools, because `b` may as well be created a moment before `a` is deleted. What the store does promise is that no two sessions have one value of one pool.

**Tests.** `client.TestANewPoolIsRefusedTheAddressesThatAnotherHasLeftReserved`, `frontend.TestANewPoolOfAddressesWaitsForEveryGroupsStrays`, `session.TestOnlyAPoolsPresentValuesCanBeReserved`, `session.TestAValueThatItsPoolHasLostIsNotRenewed`, `client.TestReadyValuesEndWithTheirPool`.

## A second reading

**The proof about integers stands,** so that is now [a limit](../../docs/limits.md#two-pools-of-integers), shown by `session.TestASecondPoolOfIntegersGivesANumberThatWasTakenFromTheFirst`.
Its last argument is weak alone, since pools of addresses may overlap too, and are refused all the same. What decides it is that the refusal would hit programs that are right, for as long as another function's sessions live, and that they could do nothing about it.
Refusing `DEL` instead, or only a second pool of the same user, fails likewise: one function has pools of both kinds, and `DEL` is how it changes one. Each alias names its pool, so the store never gives one alias twice.
