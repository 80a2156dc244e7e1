# `status` gave no command that worked for a witness that lacked two hosts

**Found by** tests that cause each known outage of witnesses on real processes, and run only what `status` prints.

| the outage | what `status` printed | now |
|---|---|---|
| two of six hosts are dark, and a third voter restarts | "it has no leader", and no command, while the whole fleet was down. Three live voters of six do not latch, and only a latch got the advice | `site lose` of both hosts |
| two of five hosts stay dark after a power cut | `site lose` of one, to be run "for each". By reading, that waits ten minutes for the other, and holds the folder's lock | `site lose` of both, and then `recover` |
| a witness returns after the other has failed | a `recover` that is refused for the first half minute | the same, and that the group must have waited |
| everything moves at once | to start voters that were running | also how to correct the file |
| three voters at new addresses, and three shared hosts that crash | a `recover` that works | the same |

**Fix.** `site lose` takes several sites. `status` names all that any stopped witness lacks, since the command waits for every witness.

**Cost.** None for a write. A `status` that is taken while hosts are still starting names those too, and the command then refuses, since they answer.

**Tests.** `TestStatusEndsTheOutageOfAWitnessOfSixWhoseThirdVoterRestarts`, and the others that begin likewise in `test/sites` and `test/witnesses`.

**Not merged: a third voter of six that rejoins unaided.** Three live voters of six share a slot with every quorum, so they and a fourth have every entry, and such a roll call shares three slots with any of five.
But two of them could happen at once, on the two sides of a cut, each with a copy of one of the other side's voters. So the fourth slot's last voter must be shown dead. And a live voter's disk may have gone back unnoticed, so its scan must be compared with its memory.

An independent reviewer (a model) built that as [a patch](../patches/a-third-voter-of-six-rejoins.diff) of `07abe896`. Spin then showed that it needs three more rules: no seat entry may be in doubt, a process that has promised no longer counts as running, and no disk may hold a later ballot.
The model holds with two terms, and with three terms and one unsound slot. With three and two, it founded an era without a saved write after 13 million states, and that search was not repeated with the last rule. The simulator's random runs passed even without the last two rules, so they prove nothing here.

That is too much risk for a rare outage. Heirs make the outage rarer, since a dead host no longer stays missing.
