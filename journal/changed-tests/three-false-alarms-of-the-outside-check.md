# Three false alarms of the outside check

[One run](../runs/the-alarms-of-five-scenarios.md) raised them. No fault, load, seed or time limit has changed. A model made these changes, and **no second reader has checked them yet**.

| what | was | is |
|---|---|---|
| `hosts-back` | Witnesses on shared hosts had to restart unaided, which [they no longer may](../witnesses-beside-data.md#one-rule-for-all-who-share) after three hosts have gone on alone | A witness that gives that reason, and no other, gets `recover --witness W --not-restored`. The groups must then restart unaided. No loss, `missed` or `TOOLATE` is excused. The wait for this adds up to 25 s to a round's wait for service |
| a transaction with `TOOLATE` | It counted as not applied only if its first reply was that | Any of its replies may be. One that begins with a read was judged as if its writes had run |
| a slow listing, and `FenceOwner` | Neither might fail before its time was up | `ErrOverloaded`, and no other error, may come after a quarter of it, as promise 277 and `docs/reference/go-client.md` say. This accepts more than before, and does not check that the group was overloaded |

**The scenario's word is not quite true.** It has restored one or two hosts, so the advice that is printed would have it recover without the flag, and then recover each group. That path admits a loss, so the checker would have to excuse every key that was in use, and the scenario would no longer show that a restored minority loses nothing. With the flag it still has to. The other path is in `TestWitnessesThatShareHostsLatchWhenThreeOfThoseStartAgain`.

The scenario allows the latch and does not require it, since that depends on how long the three ran alone. `cloned-hosts` and the simulator require it.
