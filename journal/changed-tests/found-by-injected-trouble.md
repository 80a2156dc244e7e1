# Found by injected trouble

[The journal](../crowded-tests.md#a-second-hunt) has the causes. No seed was changed.

| test | change | why it is as strict |
|---|---|---|
| `TestATargetsStolenKeysCannotHaveAParcelDropped`, and the other user of `misdirect` | The forged route has the highest term too. `move` runs until the test ends, and not for 10 s | The real leader overruled the route after 5 s, so the attack could be over before the move began. It now lasts |
| `TestRedisTools` | The same 6,000 commands come from 150 clients, and not 12. A run that ends in a refusal is repeated, but only if a term rises within 4 s | It needed 500 rounds with three unchanged leaders, and needs 40. One whole run must still succeed, with the same checks. It excuses one more failure, and only beside an election |
| Those that run `migrate` just after starting their voters | They first wait until the voters answer | `migrate` otherwise starts its own. Two other tests cover that |
| Stock clients in moves and resizes, `TestRedisTools`, the two comparisons with Redis, the two long pipelines, and Nudsf's shared fleet | Their fleets have the settings `rigtest.Calm` | They harm no voter that serves. With fewer elections, fewer errors are excused |
| The two scripts for ioredis | They send nothing until the client is ready | It drops its queue if its very first `CLUSTER SLOTS` takes a second. Its settings are still the defaults |
| `stallARepair`, `recoverWithoutRepair`, `rig.Fleet.Recover` | They ask for a new plan if a survey has run out of time or missed a witness, as the first two did if the evidence had changed. `Recover` tries three times | Nothing has been done by then. Tests of those refusals call `Confirm` or the command itself |
| `TestACopyUnderTheLeadersNameStrandsNoClient`, and four that read pids, builds or addresses from one status | They wait for a status that has the copy, or every voter | A new leader has yet to refuse the copy, and a slow voter is shown as down. What is then checked is the same |
| `movingFleet.freeze`, `TestACommandOnManyLargeValuesTakesLittleMemory` | Their errors now let `WithLeader` see that an election may explain them | It still fails them if the leader and its term are unchanged |
| Nudsf's `must` | A call that is to get a 4xx, and gets 504 after half a second or more, is made once more | By then the gateway has repeated its write, and a refusal does not settle the first attempt. A quicker 504, or a second, still fails. It excuses one more answer, which is documented |
| `expectWaitForWitnesses` | If a voter's state is `recovery-required`, and the status also reports a stall, it looks again | A stalled voter hears nobody. That state with no stall, or advice to run `muster recover`, still fails at once. It excuses one more status |
| `TestTheCExampleWritesExactlyOnceAcrossFailovers` | A try that has missed its fault ends at update 200, and not 600 | It did not count before either. The one that counts is unchanged |
| `TestWrongStorageIsRefusedAndLeftAsItWas` | The foreign directory always has its cache of addresses | Stricter |
| The overload drill | For each 50 callers there is one more, with ordinary priority and a minute's patience. Before and after the fault, ordinary callers must get 100 answers (for 2,000 callers), besides the 200 in all | Stricter than [before](shedding-by-the-voter.md), and no answer has to come within a second |

**Second reader, by reading: no check of data or of an answer is eased, but three things are weakened.**

- The limits of `Run` and of the waits for output are four and eight times as long, and any line without the word "waiting" counts as progress. A command that has become several times slower now passes.
- Nudsf's `must` asks for no evidence that an attempt went unanswered. It would be as strict if it did.
- `expectWaitForWitnesses` lets a voter ask for a recovery for as long as any wait lasts, and not only for a moment.

`TestRedisTools` and the set-ups that confirm a new plan each excuse one more failure, on evidence. The other rows are as strict, or stricter.

After that reading the longer limits were taken back, and the rows on Nudsf and on the witnesses were narrowed to what the table now says.

**Second reader, again.** The limits are as they were, and the other two excuses now need evidence. The new rows keep every demand on data and answers.
One is a little more lenient: through `Recover`, a plan that lapsed for no good reason would pass, unless it did so three times running.
