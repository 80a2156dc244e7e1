# Changed, and as strict

| what | why it is no easier |
|---|---|
| `Settle` skips its first phase; dead wildcards count as silent (`17491ce`) | The skip is only of the new demand, and only in scripts beyond the limit. Nothing can probe a wildcard, as docs/design.md says, and no earlier run had one. |
| `awaitsThirdVoter` (`5a289aa`) | It excuses, in the first phase only, a learner whose promotion would cost the quorum. The second phase still demands five ready voters. |
| allowances for slow disks, and room for the ballast (`5b11651`, `2b350b8`, `1fb4e3e`) | They are zero unless a run has a slow or nearly full disk, which is a new fault. The allowance is generous (1,000 syncs), so it shows that a group recovers, not how fast. Ending a stall is what `Settle` always promised. |
| the slow reader's load (`857b25d`) | The race that the reader used to lose by luck is now forced, and the heavier load only shortens each try. Its mutant is caught. |
| mutants moved or rewritten (`ded4d08`, `318953f`, `b579184`, `d649c4b`) | All 34 mutants of `47451f2` remain, two of them renamed, and every mutant must be caught in CI. |
| the referee in runs with several groups (`bad4332`) | An alias and its session may be in different groups, so clients check it there. Runs of one group have both checks. |
| front end (`b974eed`, `6a21052`, `174ce22`, `9175194`) | The limits have the same values. A client that does not read now gets every reply. Shedding needs `CLIENT UNORDERED`, and `order_test.go` covers the other connections. The new patterns are those of a real Redis. |
| hash tags in tests of several keys (`fdd5086`, `e03c390`) | Keys of different hash slots are now refused, as in Redis Cluster, and the differential test checks that. |
| golden formats (`7919687` and others) | Fields were added. The disks of `47451f2` are still read by tests of their own. |
| `MaxCalls` in the test of 10,000 concurrent calls (`0c7e3f9`) | The calls and the assertions are the same. With the default bound a slow machine would shed some, which other tests cover. |
| the Go client's scripts and the load's driver (`d8537f3`, `5a91a56`, `843fda7`) | The same cases run through a relay on the wire, and through the shipped client. |
| drills, rig, audit and scale (`0bad285`, `15498b1`, `175ced2`, `e1f86ca`) | Superseded processes now stay until the group has shown that it lives with them. The drills that ran on loopback still do. |
| kube, page, containers, users, backup (`3f9b3df`, `22e95c1`, `5b3230a`, `f2fee07`, `3b40cf2`, `752c596`, `3485d6f`, `6c9b456`) | They follow new ports, messages and credentials. The page's bound on its history moved to `view_test.go`. |
| the balance of creates, deletes and events (`0ed47cd`) | The test was wrong: a write that is resent for longer than the window for IDs is in doubt, as the documents say. The balance now says explicitly that it excuses no other write. |
| `f29e9c9`, `d19847d` | The first removed a net that could match no message. The second overwrote tests of `ErrLost`, and `07dc435` brought them back. |
| marks, resize, rounds and scale (`b528acc`, `00a1159`, `318953f`, `58f244f`, `fa5580d`, `169c76e`, `a4d240b`, `407f375`, `6ff3854`), `b74ed39`, `964743a` | New cases, checks, fields, headers and wording. No limit or assertion was loosened. |
| `server`'s wait for a leader (`c7b63ab`), `9402405`, `c0528a5`, and the renamings | They demand the same or more. |
