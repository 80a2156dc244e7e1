# Separating what keeps the promises from what only decides when

## The problem
After [the last restructuring](voter-structure.md), timing grew back into the safety code. `handoff.go` was mostly timeouts around one condition. `Timing.Settle` meant five things, one of them how soon a fork is found.
Only a table in a document said which files could break a promise, and a reader was told to pass over every mention of marks.

## Options
| option | verdict |
|---|---|
| keep the timers in `voter`, in files of their own | Not built. That was the arrangement that had decayed, since nothing enforced it |
| the protocol emits events, and a driver outside it owns all timers | Not built. A contest or a roll call would have been told in two places, half in each |
| **the protocol asks narrow questions of types in `tuning`** | Chosen. `c.timer.IncumbentIsSilent(...)` stands where the arithmetic stood, so each rule still reads from top to bottom |

Two lint tests hold the line. `tuning` may import only plain values, and not Raft. The protocol may note when something happened, but may not read a timeout, calculate with a time, or compare two.
`flow` used to import `replica` to join two appends, which bears on safety, and is now handed that function.

Marks are behind one interface, `markCheck`, and one call at the end of each turn. Messages, an operator's orders and the data directory became packages, since each is read alone.

## Showing that nothing changed
The changes of behaviour came first, in commits of their own ([timers.md](timers.md)), so that rules which were about to be deleted did not have to be moved. The moves followed:

| commits | `go run ./tools/traces` |
|---|---|
| the timers, succession and marks, and then the three new packages (edf894b to fa6b32b) | 2,000 seeds of 2,000 identical |
| the grouping of all packages, and two renames (c6af3d2 to 97bd6c1) | 1,000 of 1,000 identical |

The first comparison differed in 291 seeds of 400, and the second in one. Three small changes had slipped in: an extra turn had been dropped, the checks of a name no longer borrowed two other timeouts,
and a heartbeat's period was computed after a handover and not before it. All three were wanted, so they were made a commit of their own (edf894b).

## The result
| | 2d2e0b2 | 97bd6c1 |
|---|--:|--:|
| lines in the files directly in `voter` | 6,811 | 5,039 |
| meanings of `Settle` | 5 | 1 |

The product as a whole grew by about 620 lines in those commits. Deleting rules removed about 220, and the comments and constructors of the new types added more. Most of the voter's loss is code that moved.
