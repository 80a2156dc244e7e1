# The proxy refused an `MGET` of keys that nobody wrote

**Found by** an independent tester (a model), on real processes. It was a regression of [the fix for keys that come and go](the-proxys-mget-showed-a-flag-without-its-data.md).

**How it showed.** With 10,000 unrelated creates a second in one group, 10 of 10 `MGET`s of 1,000 absent keys got "the keys keep changing".

**Cause.** All of a group's keys shared 4,096 stamps, so others' creations changed an absent key's.

**Fix.** A voter keeps a stamp for each key whose stamp was read lately, by a 64-bit hash, and forgets it when the key is created. A missing stamp begins at the counter, so forgetting can cost a pass, but never hides a creation.
At 30,000 creates a second, none of 56 such reads was refused, and the median took 27 ms, against 18 ms in an idle group. Higher rates were not measured, but creations no longer reach another key's stamp.

| option | why not |
|---|---|
| More shared stamps | Refusals still grow with the keys times the rate of creates |
| Undo the stamps | That brings back a wrong answer |

**Cost.** Up to about 10 MiB in a voter that has been asked for stamps, outside the store's limit, and two map deletions for each create there. A stamp may be forgotten if 200,000 other keys' stamps are read in its group between two passes.

**Tests.** `session.TestOtherKeysLeaveAStampAlone` fails without the fix. `session.TestAnOldStampLastsWhileItIsReadAndHidesNoCreation` has the forgetting.
