# The alarms of five scenarios

The outside check ran with seed 1 on very crowded cores, with feature level 7 unreleased. A model then went through each alarm, from the records and the code.

| scenario | calls | breaches | at fault |
|---|---|---|---|
| `machines` | 338,337 | 10 | the product for 4, the checker for 6 |
| `hosts-back` | 267,250 | 8,558 | the checker |
| `pods-resizing` | 2,137,075 | 9 | the checker |
| `pods` | 552,969 | 2 | the checker; probably the crowding |
| `drain-hosts` | 107,298 | 0 | |

## A pipeline out of order

**Proved, and [since mended](../bugs/a-pipeline-lost-its-order-when-its-hash-slot-arrived.md).** A resize was moving hash slot 10351 from group 1 to group 2. The checker had no route for it, and sent twelve commands on one list to group 2's leader, in pieces:

| command | sent at, s | reply |
|---|---|---|
| 1 to 8 | 176.728 to 176.813 | `MOVED` to group 1's leader, which last served the key at 176.71 |
| 9 to 12, all pushes | 176.843 to 176.858 | lengths 79 to 82 |

A voter remembers a connection that it has refused as a follower, but not one that it has sent to another group. So it serves that connection once the hash slot arrives. No write was lost or doubled, and `UNKNOWN` for an overwritten write had no part in it. A test showed it with two writes. The evidence's page on moves did say that a redirected pipeline may lose its order, but the reference did not. Inferred: a client that follows a map or a redirect goes to a target only after the install, so it takes a client with no map, or with one from before an earlier move away.

It was not mended then, since each mend that was considered has a cost that could not be tried out in the time left. None was built.

- Close a connection that was redirected for a hash slot when that arrives. This is whole, and is the rule for leaders. But a voter cannot tell a paused pipeline from a client that has read its redirect, so every move back, as in a shrink after a grow, would end stock clients' connections. `TestStockClientsSeeOnlyRedirectsDuringMoves` and `TestStockClientsSeeOnlyRedirectsInAResize` forbid that.
- Close it only after two redirects for the hash slot, or only if it was redirected while a parcel was arriving. Either would spare most clients, and leaves a gap.

## `hosts-back`

**The latch was right.** In the third round two hosts were frozen for 3.2 s while three went on, and then the power was cut. The witnesses cannot tell that from three restored hosts, so promise 5 stands over promise 4. A round in which the three were alone for 0.8 s restarted unaided.

The scenario did not expect it. After 150 s its operator recovered the witnesses without `--not-restored`, and then each group, by plans that said that writes could be lost. The record was judged again, with every breach listed:

| breaches | what the record shows |
|---|---|
| 3,680 of `TOOLATE` | The groups served again at 213.86, 226.66 and 219.31 s. The youngest IDs that they refused to the Go clients were made at 218.55, 231.51 and 224.05 s, within the documented 5 s |
| 739 of `missed` | documented after such a recover |
| about 4,100 events, timers and expiries that no consumer heard of | All are the Go consumers', which have no repair for `missed`, and so stopped there each time. The plain consumer, which acknowledges it, lacked none |
| 2 of "no order explains" | A transaction began with a read, and its writes got `TOOLATE`. The checker took them to have run |
| 2 of no service | the latch |

Every key was read back, and no other history lacked an order, though no loss was excused. So nothing shows a wrong answer. [The checker is changed](../changed-tests/three-false-alarms-of-the-outside-check.md).

Run once more with that change and a later build, it had 129,427 calls and no breach, and the checker caught 48 of 48 forgeries. A witness latched in each of its six rounds, even where the three had been alone for only 0.2 or 0.6 s, which is less than the table in `docs/operate/witnesses.md` then suggested.

A second reader (a model) found a cause in the simulator: a restored disk and two that lag are three that lack a commit. The table now has that. Each case had 60 seeds, on shared hosts:

| case | latches |
|---|---|
| forming; a power cut after that, or amid writes; a shutdown amid writes | 0 |
| three alone for 0.2, 0.6 or 1.2 s, idle or writing, then a power cut | 0 |
| three alone for 0.2 s and writing, then a power cut, and one or two restored | 60 |
| two paused for 0.2 s, while three restart | 60 |
| a second power cut at a roll call's first, second, third or fifth promise | 41, 16, 0 and 0. None for witnesses that are apart |
| a second power cut 0 to 1 s after the founding | 0 |

## Too many calls

All 15 were `ErrOverloaded` after 3.8 to 6.9 s. With a window of 30 s a command has 15 s, and the client gives up on one that an overloaded group has held back for a quarter of that, as documented. That the leaders were overloaded is inferred from the client's code and the crowding.

## `pods`

A `restore` was killed as it opened the groups, and its repeat said that it had finished. The checker has since learnt that message.

Then 4,208 of 17,308 keys were not read in the 60 s that the reading has. Proved: all voters answered ready throughout, and about a quarter was missing in each group and of each kind of key, so neither group was closed. Inferred: it ran out of time. The same reading had taken 13 s before, and `/readyz` now took 75 ms in place of 6 to 20. The record does not keep these reads' times, so a stall in the product is not ruled out.
