# A clone in a zone that was given up latches a witness

**Open.** It is [a known issue](../../docs/known-issues.md#a-clone-in-a-zone-that-was-given-up-can-latch-a-witness).

**Found by** seed 960003801 of `TestRandomBesideAZoneThatWasGivenUp`, at `3beb3fe1`. A model diagnosed it. It has not been tried on real processes.

**How it showed.** Witness 1 latched as forked. The data group served on, until its three eastern voters restarted. It then waited for that witness, so a saved write was never served.

**Cause.** A serving group [makes no record at a witness that hears nothing of the first zone](../given-up-zones.md). `continueJoining` asks for one voter there, and a clone counts as one.

| second | what happened |
|--:|---|
| 12.0 | `site lose west`, in a cut, gives witness 1 a new era in the east. Its old era runs on in the west |
| 16.4 | the old era seats a clone of an eastern disk, which now speaks for the first zone |
| 17.4 | the link is mended. Witness 0's old era meets the new one, and gives way. Witness 1's has yet to, so that witness has two leaders |
| 18.8 | a note reaches the old leader, which lacks the record. The group drops that record |
| 19.9 | the group makes a record at the old leader, owned by its new era |
| 22.1 | the eras meet. That owner looks like a take-over in the west, so `GivenUp.Covers` is false, and both latch |

The window is the time until the two eras meet. It stays open for as long as the new witness is down, which is how the test forces it.

**The fork hid no old data, and no lost write.** Only the witness had forked, and the data group had not.
- The simulator's `Excuse` turns off some checks in this scenario, so the run was examined by itself. No data era from before the take-over led at any time, nor in 20 s more.
- The one record at the old witness belonged to the east's era, which had dropped it before the latch. That era never dropped its record at witness 0.
- The seed was continued with witness 1's western processes stopped, and a `recover` of that witness. The data group restarted by itself within a second, and served the write that it had saved after the take-over.
- The test also saves a write after the group has made that record. Both writes are there after the `recover`.

**Not a regression.** The seed fails at the parent of `0aaa616b` too, at the same instant, and after the same 208,153 steps.

**Fixes that were weighed.** None was kept, since no tester had time for a change of the protocol.

| option | |
|---|---|
| Ask for both of the first zone's voters in `continueJoining` | Tried: the seed passes, and the test's latch goes. But a group could not replace a record while either of those two is down, and two clones would defeat it |
| Let the old witness give way to an owner that the take-over itself began | Not built. The witnesses are recovered first, so their order cannot name that era |
| Have the group remember each witness's era, and ignore the replies of an earlier one | Not built, and the one to try. It would also keep the group from dropping a sound record. It changes what is sent and stored |

**Test.** `sim.TestOpenBugACloneInAZoneThatWasGivenUpLatchesAWitness`. Its script latched the witness on five seeds of five, and on none without the clone.
