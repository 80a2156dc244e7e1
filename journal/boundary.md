# Separating what keeps the promises from what only decides when
<!-- topic: the code -->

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

## A newcomer's reading
Someone who had not seen the project read steps 1 to 5 of the reading order and nothing else, and then explained correctly why a copy cannot vote and why a roll call needs five.
They listed 25 places where they had stumbled. These were the kinds:

| stumble | cure |
|---|---|
| the design page used "group", "fleet" and "era" before defining them, and never introduced "incarnation" | it defines them first |
| the roll call's second round was called "report", though it is a question, and the page only asserted that a group could fork without it | it is the *recheck*, and the page says how |
| step 4 relied on manifests, subdirectories and fields that step 6 or 7 explains | the reading order and `voter/doc.go` give each a sentence |
| `found` was a verb and a scan's result in one function; `abandon` also followed success; `markDeparted` had nothing to do with marks | `beginEra`, `reset`, `noteDepartures` |

All of 300 seeds ran exactly as before.

## Trying to make the product shorter
We then looked for 700 lines to delete, and did not find them. `deadcode` reports no function that neither the program nor a test calls, and a search for repeated
lines finds mostly lists of imports. Having the HTTP port's handlers return their errors saved 21 lines, and passing timeouts and the fleet's folder as arguments about 40.
Giving a line of its own to each assignment that stood inside a condition cost about 170. To be much shorter, the product would have to do less.

A second pass read the client, the commands, the proxy and the bundle for two mechanisms that do one job, and deleted 76 lines. So the product is about 750 lines longer for this restructuring, and not shorter.
