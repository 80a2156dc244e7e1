# Eased, and made strict again

| what | how it had been eased | now |
|---|---|---|
| `sim.Settle` (`17491ce`) | Its new first phase had 100 s of its own, so a group with no duplicate had 200 s to recover instead of 100. | Without duplicates both phases share one limit. Removing duplicates is a fault, and still starts the clock again. |
| `formats.TestConstants` (`1ed8711`) | The golden signature was regenerated with a new field, and so stopped pinning the order that a `47451f2` voter verifies. | The first signature is back, and matches. An order with every field has a line of its own. |
| `routes.TestOnlyAGroupItselfCanSayWhereItIs` (`150ce04`) | Each forgery went to a fresh voter, so one that has met a forgery was no longer tried. | Each goes to both. |
| `test/hostile`, `expectHarmless` | Any election bought an attack two more tries, and hid a malformed reply. | Another try needs a measured stall of the machine: 20 ms in a sync, or in a voter's wait for a core. A malformed reply always fails. |
| the memory test's catch-up (`641ebcd`) | It freed a sixth of the store instead of a twentieth. Its other change was right: rewrites had stopped silently at `OOM`. | It leaves the store a twentieth short of the limit, by `INFO`. |
| the resize drill's stuck move (`c10acb7`) | The move had to stay unfinished for 1 s instead of 8. | 8 s. |
| the audit (`b212d1c`) | 10,000 operations a second instead of 15,000, half of the closing faults in each group, and ten redirects instead of five. | As before. Only the new fleet that resizes gets ten redirects, and it has no closing faults. |
| `TestAWriteSlowerThanTheAttemptTimeoutGetsItsAnswer` (`d8537f3`) | It delayed the request, where it had delayed the reply to an applied write. | It does both. |
| `TestTheWireAllocatesNothing` (`843fda7`) | It was deleted with the private driver. | It tests the Go client's encoder and parser. |

The tests pass as restored, and the audit's runs are in docs/evidence/audit.md. One run found a bug in `test/hostile` itself, which took a refusal for a session and panicked.
