# The hostile commands spell out `[label]...`

`TestNoAttackHarmsTheGroup` and `TestEveryCommandIsSentInAValidForm` make their commands from the usage strings, which now say `[label]...` where they listed each option.
`labelsOf` puts the old text back for `SESSION.CREATE`, `UPDATE` and `HANDOVER`, word for word, so those get the same forms as before. `SESSION.PUT` and `PATCH` also get 126 values of one tag,
and a search gets a filter of 127 ranges. No limit, time or assertion has changed. As with any new command, a seed now stands for another row of the table, and there is one more attack for each new row.

Two unit tests changed as well.

- `TestACostlyFilterEndsAPageEarly` asked for 32 tags that every session had and one that none had. The index now answers that without looking at a session. It asks for just the 32, and still requires that the page ends after one session.
- `TestTheProxyKnowsWhereEveryCommandsKeysAre` required each forwarded command's key to come first. For `LOOKUP.RESERVE` it requires that the proxy takes the third argument for the key, and no other.

## Second reader
A model that wrote none of this compared it with the diffs since `0224fafd`. **As strict.** "Word for word" is now inexact, since those forms have gained timers. The costly filter does as much work for each session as before.
