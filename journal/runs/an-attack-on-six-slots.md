# An attack on six slots

A model that wrote none of [that code](../six-slots.md) read it, and tried to fork a fleet or lose a write through it. The machine was crowded.

## Found and mended
- **A witness of six could found one era twice,** with two unsound slots at each of two roll calls. [A rule](../six-slots.md#what-the-large-search-found) now closes that. No lost write was shown.
- **`status` said "Every slot has a process now"** of a half-widened witness that waited for a dark host. It looked for the widening in the roster, and after a power cut no process shows one. It now goes by the voters' doubts, and the `site lose` that it names worked. The test is `TestAWitnessThatIsHalfWidenedSaysThatItAwaitsADarkSlot`.
- [The simulated operator named live witnesses as dead.](../changed-tests/the-random-operator-names-no-live-witness.md)

## What held
| in the simulator | seeds |
|---|--:|
| `TestRandomPowerCutsOfAWidening`, in which 3,868 eras were founded, and one seed went beyond the limit | 1,000 |
| `TestRandomWithWitnessesOfSix` | 2,000 |
| `TestRandomOfSix`, `TestRandomWidening`, `TestARollCallOfSixDoesNotOutlastHandoffs` | 300 each |

The first is weak against one mistake. With a sixth slot that counts before it is seated, 200 seeds were run, and the failures that were read were of its final check of the shape, and no lost write. No model mixes roll calls of five and six.

On real processes, two groups ran under a load whose record was checked. Hosts were cut off and killed, so no unsynced data was dropped.

| trial | outcome |
|---|---|
| All hosts stop once `widen` has published, or as the log shows the step widen. Two witness hosts go back to before it, and a third stays dark | The witnesses wait, and restart when that host returns |
| The same as the log shows retire, or seat | They restart without it. The cut came some milliseconds late, so both were after the seat |
| `site lose` for the dark host, in the first of those | It is refused, rightly: two disks have gone back, and a third is empty. With no restored disks it works |
| Four of six witness hosts serve. Two of them and all five data hosts then go back 5 s, and a third stays dark | The witnesses restart, and both groups latch. They serve once their own disks are back |

The proof in [the limits](../../docs/limits.md#a-dark-host-or-zone) holds. Its second run is now a plain power cut, which also rules out a witness that shrinks its quorum when a zone goes down.
The stored-data tests have one archive for each release, written by that release, so they cannot have six slots until level 7 is released.
