# A measured stall is not a voter's fault

CI's host once stood still for about a second. So the long tests with voters [were run on such a host](../crowded-tests.md#a-third-hunt-a-host-that-stalls).

`rigtest.WatchStalls` syncs a file of its own every 20 ms, and records each gap of 200 ms or more. It asks no voter, so a slow voter on a sound machine is not excused.

| test | how it failed | change |
|---|---|---|
| `TestStockClientsSeeOnlyRedirectsInAResize` | A stall held up a move for a second, and rueidis got the documented `TRYAGAIN moving` | A call that got `MOVED` or `TRYAGAIN` is made again if it took a second or more, **and** the machine stood still for half a second of it. The count must still be exact, so the call must not have been applied |
| `TestStockClientsSeeOnlyRedirectsDuringMoves` | In a stalled move go-redis spent its four attempts, and returned `MOVED` | The same excuse. The call must not have counted |
| The relay to `redis-cli` and the scripts | It did not | It skips the empty line that `redis-cli` prints after an error, since a test can now go on after one |
| The attacks of `test/hostile` | They did not. By reading, a stall at the end of one attack can cause an election in the next, which is then blamed | An attack gets a new group if the machine has stalled since the last one was started. After a failed write, elections are counted only once there is a leader again. No election is excused that was not before |
| `TestCommandsWorkAsInRedisThroughTheProxy` | The proxy repeated a write whose reply has values, and closed the connection, as documented | The comparison is begun again, with a new proxy, only if its first difference is that closing, **and** a term has risen or a stall was measured. Any other difference still fails, and one whole comparison must agree |
| `TestAPartingThatIsHeldUpStopsNoGroup`, and the other user of `awaitServingLeader` | Leadership did not return to the preferred voter within 90 s, since that takes ten calm seconds | After 20 s another leader is restarted, as `PromotePreferred` does. The preferred voter must still lead and serve. That it returns unaided is no longer checked here |
| `TestFormIsSafeToRepeatEvenWithoutItsRecord` | `form --timeout 3s` ended while the witness was stalled, and said so | It is run again only after that answer. Every run must fail, and one must advise `muster recover` |

[Two earlier replacements](stock-clients-on-a-starved-machine.md) were taken back, because they passed when every parcel was delayed by 1.5 s. With that delay, this one fails for rueidis and `redis-cli`, on a machine whose load average was over 200.

## Second reading

A second reader (a model) found that none of these lets a wrong answer pass, and that the test of `form` is as strict.
- The stock clients' tests are as strict on a machine that does not stall. On one that does, a slow move can pass behind the stall.
- The comparison through the proxy would have excused a proxy that crashed near a stall. It must now still listen afterwards.
- A new group forgets the memory that earlier attacks took, as it already did after an election. At a load average of 200 to 300, three of those tests never needed this new start.
- `awaitServingLeader` is **looser**, as is said above, but not about those tests' subject. The simulator still checks that leadership returns unaided, in `TestALeaderDoesNotYieldToThePreferredVoterDuringASnapshot`.
