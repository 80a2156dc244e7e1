# A review of the changes since `b9d9225`

Another reviewer, who wrote none of the code, read the later changes to tests, checkers, models, mutants, the audit and `.ci/run`, up to `1813f4b`.

| wider than needed | how | now |
|---|---|---|
| stranded expiry events (`065743e`) | One such recovery turned off the balance of events for every key, even against an early or a surplus event. | Only missing events are excused, and only if that group ends with no hash slot. That excuses 15 keys in 1,000 seeds. |
| `isOutOfLine` (`bd477df`) | A destroyed source that knew of no move was excused even for a first move, which it cannot be behind. | Only for a later move. Its three seeds pass. |
| the sweeper's model (`4a2daf1`) | It lost the bound of 40% unused, which still holds up to 16 groups, and the case of 50,000 a second. | Both are back for 16 groups. At 50,000 a second the bound is one second's worth, or 50%. |

| weaker, on purpose | why |
|---|---|
| the sweeper's model at 400 groups | The new rule lets about 52,000 stay unused, however few are in use. A sweep takes no time in this model, so only the tests on real voters show that it keeps up. |
| the tests of `CLIENT PACE` and `CLIENT URGENT` (`253b31b`), and of longer rounds on a crowded machine (`20bb10c`) | They were deleted with their code. |
| the earliest time of an expiry (`1813f4b`) | The check was wrong to ignore writes that were never answered. It then allowed more than it had to, and [has been tightened](the-expiry-that-an-unanswered-write-set.md). Keys with no such write are checked as before. |
| the folder's loss (`0616f23`) | The test was wrong. Every planned loss must now be mended, but none strikes during the last command. |

| as strict, or stricter | why |
|---|---|
| the previous reviewer's repairs (`b78a0ca`) | Each only adds a demand or narrows an excuse. |
| `TestAStolenOperatorKeyIsReplacedWithNoOutage` (`9a06241`) | The thief's commands must now fail, and the fleet must be healthy with no restart. |
| `TestAHostFromBeforeBundlesAdoptsOnlyItsAuthoritys` (`9a06241`) | The other hosts' certificates must now be gone, and all other files are still compared exactly. |
| the alias token and the rolled-back move (`cdced0a`) | A token is verified as its command is parsed, so a repeat needs the old key too. The move must now be in the plan. |
| the flood of handshakes (`f16df34`), `test/hostile` (`d6acf88`, `e737f3a`), systemd (`c081e32`) | The bounds are the same. An election just before an attack still buys another try only with a measured stall. |
| the audit (`7bed6b5` to `7a68233`) | The old fleets keep their seeds and rates, and gain checks and faults, so each old fault is dealt less often. `STALE` is newly allowed only in fleets that this rule never bound. |
| the search for a linearization (`705193d`) | It skips only a state that has already failed with the same calls remaining, so it accepts no new history. |
| `.ci/run` (`b8ae61d`), the mutants' build (`e68c0b6`), and the renamings | The same steps, tests and mutants run. |

**Seed 235 of `sim.TestRandomMoves` failed, and the test was wrong.** A late copy of an order from a lost folder began a move just after the last command had heard the groups.
The move finished, but the final check compared the groups with a record that could not know of it. If such an order is outstanding, the run now ends as before, waits for the order, and
runs the last command again. No check or limit has changed. Seeds 1 to 2,000 pass. This reviewer wrote that change and the three above (`2809c2d`, `857dbe5`), so someone else read them, and found no check eased.
