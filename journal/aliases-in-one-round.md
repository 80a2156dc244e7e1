# Creates with aliases, in fewer rounds
<!-- topic: sessions and commands -->

## The problem
A create with aliases waited for two rounds in turn: one to reserve them, and one to write. Its p99 was about twice a write's, and the aim for both is 15 ms.
An alias that had just been given up, such as an address from a pool, took six: reserve, get, revoke, release, reserve and write.

## What was built
| the aliases | rounds before | rounds now |
|---|--:|--:|
| have the key's hash slot | 2 | 1 |
| have it, and were just given up there | 6 | 1 |
| have another | 2 | 2 |
| have another, and were just given up | 6 | 5 |
| have the key's hash slot, and were just given up by a key of another | 6 | 6 |

`ALIAS alias RESERVE` takes the [protocol's steps](aliases.md) inside one write, so it needs no new argument for safety. The sweeper, moves, backups and repairs see an ordinary reservation.
For the other aliases, the Go client now sends a release and the next reservation together.

| question | choice | why |
|---|---|---|
| Which number is the token? | The session's new version | A write still takes one number from the counter, which the witnesses bound |
| What happens in mid-upgrade? | The label has a token of zero, so `939c3e24` calls it revoked, as this release does below level 5. The client then uses tokens | Raising the level would let a client's upgrade close the way back, and would stall its writes in a mixed group |
| Why not in `SESSION.ATOMIC`? | It is refused | Its parts are all checked before any is made, and one part's reservation could fail the next |
| Why not any alias of the same group? | Not built | The write would span hash slots, one of which may be moving. With three aliases and four groups it helps one create in 64 |

## Measurements
These are `tools/measure/targets.sh ten --duration 10s`, on a 32-core machine, with old and new alternating. For the second and third rows the generator's `alias` was edited to add the key's hash tag.
Each cell has a create's median and p99, and then those of all writes in that run, in ms. The host was short of processors in all but the last run, so only the ratios can be compared.

| three aliases | first | second | third | a create's p99 over a write's |
|---|---|---|---|--:|
| of other hash slots, before | 42 / 171; 21 / 90 | 57 / 110; 28 / 61 | 37 / 104; 17 / 57 | 1.8 to 1.9 |
| of the key's, before | 41 / 109; 22 / 61 | 44 / 90; 22 / 51 | 16 / 34; 8 / 20 | 1.7 to 1.8 |
| of the key's, now | 24 / 50; 24 / 51 | 15 / 155; 15 / 148 | **7.1 / 12.5;** 7.2 / 12.8 | 1.0 |

The first row's path has not changed. It will meet 15 ms only when a write's p99 is about 8. The rounds that are saved for an alias that was just given up are counted from the code, and were not timed.

## Why other hash slots keep two rounds
None of these was built.

| idea | what goes wrong |
|---|---|
| Send the reservation and the write at once | Two sessions carry the alias until the loser is undone. Every read, event, move and backup would have to resolve such intents |
| Give out the token before its entry commits, or before its receipt | The reservation can be lost and the write saved. The alias is then free for a second session |
| Leave out tokens, and check at the session | A sweeper finds no carrier, a slow write lands, and the release follows |

A program that chooses its own identifiers can put the hash tag in them. Otherwise `Client.Reserve` takes the first round off the critical path.

The best lead is an alias *block*: one reservation gives a range of TEIDs or addresses to a hash slot, whose group then reserves each in the write. Look-ups would need a second hop, and the sweeper and the repair new rules.
