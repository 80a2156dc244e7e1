# A second reading of the last changes of level 7

A model that wrote none of them read them at `8dd3dede`, for a few minutes. It ran a few simulated scripts, and no real voters. It found no lost write, no wrong answer and no two voters in a slot.

## A copy of a process that is named at once (`17ce9f75`)

**A copy that was refused as foreign still took the slot.** Start the heir of `TestACopyOfAProcessThatIsNamedAtOnceStaysRefused` on another slot's disk, and seed 1 fails with `refused-counts`.
That refusal bars nothing, so the copy keeps the heir's seal, and is admitted as a restart once the heir has died. It is sent a snapshot, so nothing is lost.
**Mended:** `summarize` and `join` now treat foreign storage as barred, and the test has that variant. From reading, a restart is now refused if foreign files arrive while a learner catches up, and it dies between being seated and storing that.

Another model read that mend (`b243f979`). In 20 simulated runs, a voter on another slot's disk, or in a directory shared with another slot's voter, rejoined after every kill and overlapping restart, and after a roll call. Each run left one subdirectory set aside.

**So did the copy of a claimant that had salvaged its memory.** Its manifest has a term, so `tookPart` spared its seal. That also needs its storage to be superseded, copied and named before any refusal. A third variant failed with `refused-counts` on five seeds of five.
**Mended:** that claimant marks its manifest as a `Trial`, whose term does not count. `mayBeTrial` already took it for one, so no format changes, and older builds act as before. A manifest that an older build wrote is still spared.
Telling a promise by its ballot would be wrong. A member that salvages before it has marked its seat has only a term too, and would be refused if its disk had been swapped for a foreign one. That is now a mutant.

The mutant "a claimant keeps its seal after a refusal" had come to survive, since a barred copy now drops that seal anyway. The rule still keeps out a copy that is first started afterwards, and its test has that variant.

No rightful voter was barred. In two scripts a refused process barred the heir's own directory, and the heir's successor rejoined, even if the heir died as it was seated.

## Logs that are not read back (`62996690`, `f4f5337b`, `a938c2a4`)

Every kept file is still checked by the scan, and synced. A copy or a restore has another inode or time of change, and so no fingerprint.
`edbca18c` ignores the new field, and its links spoil any fingerprint, so a rollback and a second upgrade only cost a reading. A log without zeros ahead grows as one of large records always did.

**A fingerprint vouches for a little more than its comment says.** It is taken at the shutdown, so it covers a file that `cp -p` has overwritten before then. An uncached file that is so overwritten between the scan and `Keep` is not read back either.
Harm also needs that copy's writeback to fail, and another process to be told first. A voter that ran on had always counted on such bytes.

## The rest

| change | verdict |
|---|---|
| `42717b49` | It gives up as a timeout does. A returning process that cannot take part also makes it start again, so one founding's time can be wasted in an outage |
| `57742678`, `1744ae0e` | They change only a status, and where an heir looks |
| `66ffc4e7` | No fault found. One misplaced group or witness now stops those commands for the whole fleet, as is meant |
| `5e65b46a` | No circle of waits found |

One [changed test](../changed-tests/a-fork-of-two-zones-need-not-stop-its-data-group.md) checks less than was said.
