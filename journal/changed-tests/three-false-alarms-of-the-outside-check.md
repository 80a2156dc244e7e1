# Three false alarms of the outside check

[One run](../runs/the-alarms-of-five-scenarios.md) raised them. No fault, load, seed or time limit has changed. A model made these changes, and [another read them](#a-second-reading).

| what | was | is |
|---|---|---|
| `hosts-back` | Witnesses on shared hosts had to restart unaided, which [they no longer may](../witnesses-beside-data.md#one-rule-for-all-who-share) after three hosts have gone on alone | A witness that gives that reason, and no other, gets `recover --witness W --not-restored`. The groups must then restart unaided. No loss, `missed` or `TOOLATE` is excused. The wait for this adds up to 25 s to a round's wait for service |
| a transaction with `TOOLATE` | It counted as not applied only if its first reply was that | Any of its replies may be. One that begins with a read was judged as if its writes had run |
| a slow listing, and `FenceOwner` | Neither might fail before its time was up | `ErrOverloaded`, and no other error, may come after a quarter of it, as promise 277 and `docs/reference/go-client.md` say. It needs [a refusal on the wire](#the-evidence-of-an-overload) |

**The scenario's word is not quite true.** It has restored one or two hosts, so the advice that is printed would have it recover without the flag, and then recover each group. That path admits a loss, so the checker would have to excuse every key that was in use, and the scenario would no longer show that a restored minority loses nothing. With the flag it still has to. The other path is in `TestWitnessesThatShareHostsLatchWhenThreeOfThoseStartAgain`.

The scenario allows the latch and does not require it, since that depends on how long the three ran alone. `cloned-hosts` and the simulator require it.

## A second reading

It used the code and the simulator, and did not run the scenarios.

| change | verdict |
|---|---|
| `hosts-back` | The old test was wrong. With one host restored and two behind, three disks lack a commit, just as if three had been restored. The check reads only the first doubt, but that is enough, since only `roll_call = "manual"` is listed after this one. The latch is now required by `TestARestoredMinorityOfSharedHostsBesideTwoThatLagLatchesForThatAlone` |
| its `--not-restored` | Accepted. The flag only keeps the records, so every loss is still a breach, and the honest path would excuse some. It is no example for an operator. The scenario no longer shows that such witnesses restart unaided, which is no longer promised |
| `TOOLATE` | Sound. If any of the transaction's writes did run, a later read is a breach. The replies to its reads are not judged, as was already so when the first reply was `TOOLATE` |
| `ErrOverloaded` | The old test was wrong, since `edbca18c` documents the quarter too. **As first written, the new one was not as strict as it could be.** It would have passed a client that held calls back without cause. Neither the client's counters nor the record showed whether a group had refused that client |

## The evidence of an overload

A third model closed that gap. That one client's connections now pass through a tap, which does their TLS and looks for `TRYAGAIN overloaded`.
`ErrOverloaded` is excused only after a quarter of the call's time, and only if a voter refused this very client during the call, or in the second before it. The client remembers a refusal for half a second.
So the check accepts just what promise 277 adds to the old one. The client's counters were no use, since it is under test, and the voters' count every client together.

That client no longer uses its own TLS or poller. All the others do. Test: `TestOnlyARecentRefusalOnTheWireExcusesAnOverload`.

## A later reading

A fourth model read `hosts-back` again, and did not run it. **It hides no fault.** The latch costs an operator's time, and is [a limit](../../docs/limits.md#a-crash-of-three-shared-hosts): one restored host beside two that lag looks like three restored ones.
The false `--not-restored` takes away a safeguard, and the scenario must still lose nothing. That asks more of the product than the honest answer would.
