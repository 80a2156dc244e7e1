# `rotate hints` succeeded though a serving host lacked the new key

**Found by** the outside review of `6876a3c`.

**How it showed.** Until that host had the files, writes that added an alias across groups got `ERR that is not a token`.

**Cause.** The command put the key in use whether or not every voter had been told to accept it.

**Fix.** It stops between the two steps unless every voter answers with the first, or its HTTP and client ports both refuse connections. So do `host remove` and `rotate operator`, after they have revoked the host or replaced the key.

**Cost.** With a host that is silent, `rotate hints` and `rotate operator` need `--unchecked`. A host that serves on old files then refuses such writes.

**A second reader** took up what was left: Kubernetes, and `--unchecked`. The Go client's tokens all come from the fleet, so it now takes that error for `REVOKED`, and reserves again until the keys agree.
It does so only if no attempt can have been applied. `TestAWriteReservesAgainIfAGroupDoesNotKnowItsToken` checks both.

**Stock clients still got `ERR`.** A voter that lacks the key could not tell a good token from one for another alias, which must get `ERR`. That takes a checksum with no key, and older builds accept no more bytes.
They do accept hexadecimal in either case, so the case of a token's letters now carries the checksum. A token or a receipt that fits it, and no key, gets `TRYAGAIN`, if its issuer or this voter has ever known a change of key.
`REVOKED` would have been wrong: it promises that no other attempt at that write can succeed later, and one could once the key arrives.

**That broke the promise that a forged token gets `ERR`,** as another reader found. In a fleet whose key has changed, about one mistaken token in 150 fits by chance, and got `TRYAGAIN` for ever.
In any fleet so did a forgery that computes the checksum, and every token of digits alone, which has no letter to carry one. Those of digits now get `ERR` at once, and the others once a voter has doubted them for ten seconds. None is ever applied.
A voter remembers at most 65,536 doubted tokens, in a few megabytes, and forgets them each minute. So a forgery that is repeated gets `TRYAGAIN` again for ten seconds of each minute, and for longer during a flood of them. Another reader checked that by reading.
A change of case does no harm to a token that a voter has the key for. An older build that checks a token gives `ERR` as before.

**A good token that was repeated for ten seconds then got `ERR that is not a token`,** which was false. The command that a voter gets is the same as a forger's, but the rest of what it gets is not: while hosts disagree on the key,
it receives routing hints that it cannot verify, about every five seconds if most hosts have the other key. So a token that fits its checksum now gets `TRYAGAIN` for as long as such a hint has come within the last minute.
A voter that has heard none still gives `ERR` after ten seconds, as a forged token must get. But its error now says that it cannot tell a forgery from a token of another key, and that the client should get a new one.

In a real fleet of two groups, of which one lacked the new key, a good token got `ERR` after 10 s before this fix, and `TRYAGAIN` for all 40 s after it.
The rotation itself could not have ruled this out. It already waits for every voter that answers, and after a theft it must go on without one that is silent and may be serving.
A second signature under the old key would have told a good token from a forged one, but 6876a3c accepts no longer token.

**That broke the promise about forgeries again,** as a further reader found. Any datagram counted as such a hint, and a token with no capitals was doubted for as long, since an older build may have issued it.
In a real fleet that had never changed its key, one byte sent to the peer port turned the `ERR` for a token of 32 zeros into `TRYAGAIN`, and it stayed so. Now only a datagram that begins like a hint counts.
Hearing one prolongs the doubt only of a token that would be doubted anyway, and one with no capitals is doubted for ten seconds. `frontend.TestAMadeUpTokenGetsERREvenWhileAnotherKeyIsHeard` and `routes.TestJunkIsNotTakenForHintsUnderAnotherKey` fail without that.

**What stayed open.** The same reader blocked UDP in a real fleet of two groups, with `unmarked_writes = "allow"`. The group that lacked the key served other writes, and gave a good token `ERR` after 10 s.
By reading, UDP need not be blocked: each voter sends its digest to one other at random, so if one voter of 2,000 has the other key, most hear it only once in hours. An older build's good token gets `ERR` after ten seconds in any case.
Such a voter gets the same input from a good client as from a forger, so it must give both the same answer. The same holds for a voter that does hear another key, since it cannot verify those hints either.
So a forgery whose checksum fits gets `TRYAGAIN` during a rotation, for a minute after it, and while anyone sends what looks like a hint. It is never applied. `frontend.TestOpenBugAGroupThatLacksAKeyCannotTellAGoodTokenFromAForgery` shows all three cases.

**The fix that replaced all this** gives a forgery and a good token the same answer, `REVOKED`. The objection above was that another attempt could succeed once the key arrives.
So the write now goes through the log with a flag that makes it fail, and the refusal is remembered under its ID. The flag stays out of the hash of its arguments, or the next attempt would get the error for a reused ID.
In a transaction every write gets the flag. With it on only the one, a repeat under the right key would have applied the others without it.
The checksum in letter case, the timers of doubt and the listening for other keys are deleted.

It costs a log entry for each such write, and feature level 5. Below that level the write gets `ERR`, since a forged token must not close the rollback. `SESSION.REVOKE` keeps its `ERR`, because there `REVOKED` would read as success.

**Tests.** `TestNoVoterIssuesTokensOfAKeyThatAServingHostLacks`, `frontend.TestAForgedTokenAndAGoodOneOfAnotherKeyGetOneAnswerAndNoAlias` and `frontend.TestAWriteThatWasRefusedForLackOfItsTokensKeyStaysRefusedWhenThatComes`.
