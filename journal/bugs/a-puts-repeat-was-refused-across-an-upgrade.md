# A put's repeat was refused across an upgrade

**Found by** an independent tester of the clients (a model).

**How it showed.** `SESSION.PUT ... ALIAS a INHERIT ID x` was applied by a leader of `85a9e87a`. Its repeat at an upgraded one got `ERR this ID was used with other arguments`. No release had this.

**Cause.** [An earlier fix](the-repeat-of-an-applied-put-is-denied.md) parsed a put's `INHERIT` as the token 0, with no feature level, which changed the hash of its arguments.

**Fix.** The parse is as it was. The store remembers the old hash below level 6, and from then on the one that takes `INHERIT` for a token. A repeat may match either.

**Cost.** Below level 6, a put that said `INHERIT` cannot be repeated with a token, as before.

**Test.** `session.TestAPutThatInheritsIsRepeatedAcrossAnUpgrade`.
