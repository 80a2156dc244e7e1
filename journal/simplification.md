# Simplifying after fast growth
<!-- topic: the code -->

## The problem

Between the first release (47451f2) and 09afd13 the product grew from 23,669 lines to 43,687, as many features were built side by side.
That invites several functions for one job, leftovers of abandoned designs, and features that settle in whichever type is nearest.
The voter had been untangled only just before ([voter-structure](voter-structure.md)), and marks had already spread through its coordinator.

"Product" here is the Go files of `cmd`, `client` and `internal`, without tests, the simulator, the rig, drills, benchmarks and test helpers.

## What was looked for, and found

| search | result |
|---|---|
| unreachable functions (`deadcode ./...`, with and without `-test`) | None with tests. Without them, only the public client's methods and helpers for tests |
| exported names, flags and fields that nothing reads | None to remove |
| runs of five or more repeated lines | 368 pairs. Most were lists of imports or constants, and the rest mostly the set-up of tests |
| functions with the same name in different packages | This found more than repeated lines did, since each copy had been written afresh |
| functions of more than 48 lines | Four, of which two are tables |

The guess that there would be dead code and losing designs to delete was wrong. What there was:

- **Four readers of varints,** in `session`, `storage`, `marks` and `routes`. They are now `binfmt.Reader`, which has the short cuts that `session` had tuned, and their fuzz test.
- **Two functions that quoted a path for a shell.** One forgot apostrophes, which was a bug ([bugs](bugs/README.md)).
- **Two readers of `/proc/self/statm`,** two types for an error that ends retries, two ways for a command with no ops to reply later, and two translations of a refusal into `MOVED`, `CLUSTERDOWN` or `TRYAGAIN`.
- **A coordinator with four jobs.** It now only runs surveys and roll calls. `markCheck` has the marks and the wait for holders, `diagnosis` has the latch, and `backoff` has the timeouts, which a review of safety can skip.
- **An adapter for Raft's log** that the library already provides, and five accessors of the voter that are now `Voter.Sessions`.

## What it did to the size

**The code did not get shorter.** These commits together add 77 lines to the product, 69 of them in `internal/protocol/voter` and its packages. `coordinator.go` fell from 368 lines to 263,
but each new type costs a file's heading, its comments and its construction, and that was more than the removed copies saved.
So the 549 lines that the voter gained when it was untangled have not been taken back. Nothing was found in it that could go without a change of behaviour,
and moving plans and orders to another package would only have moved the count.

## Showing that nothing changed

Each step that touched the voter, or a format that the simulator uses, was compared with the commit before it: `go run ./tools/traces -seeds A-B -against COMMIT`, on 300 or 400 seeds each time.
No seed differed. The mutants whose code had moved were rewritten, and each is caught by the same test as before.

Sharing the reader could have slowed the store, whose every command is decoded. Under `valgrind --tool=cachegrind`, 10,000 more iterations of
`BenchmarkStore/sessions=22500` took 1,253 million instructions before and 1,259 million after, in one run each. Time was not measured.

## Left as it is

- Four packages each have a six-line sleep that a context can end. A package for that would be longer than the copies.
- `tools/audit` repeats some of the product on purpose, so that it shares no mistake with it.
- `Hello` carries three unrelated hints. Messages of their own would be clearer, but would change the wire.

## Again, after 2d2e0b2

By 12ce355 the product had grown to 60,440 lines, with bundles, the proxy and the record of moves. The same searches were made, and one for calls with effects inside conditions.
Again they found no losing design and no dead flag. The only dead code was one field. What changed:

| there was | there is |
|---|---|
| five helpers that encoded our own types as JSON, and a dozen ignored errors | `binfmt.JSON` |
| two HTTP clients for a voter's port, the operator's and the courier's | `adminapi.Caller` |
| three types that each stood for a request of one op | `voter.NewRequest` |
| six accessors of the store in `frontend.Backend` | `Backend.Sessions` |
| an `unlock` function that commands passed around | a lock that lasts until the process ends |
| checks and dry runs that ended a draft with a pretended error | a draft that is opened and not signed |
| the bound `4*Rounds` in `mayBeginRound` | `flow.Limits.Unapplied` |
| `voter/member.go` and `admin/ownership.go`, each with two subjects | `voter/pump.go` and `admin/hearing.go` beside them |

**It is again no shorter:** these commits add 1,160 lines to the product and remove 1,126. Merging copies saved lines, and naming steps and splitting files spent them.
We found nothing large that could go without a feature going too. The simulator's traces were the same on all 450 seeds that were compared.

Two waits did not follow `suspect_after_ms`. One was [a bug](bugs/README.md). The other, `olderBuildsWait`, need not: the builds that it waits for refuse a `fleet.toml` with that setting.

Two kinds of call stay inside conditions: a parser's `Call.Option`, which consumes the word that it matches, and `merger.takes`, which notes a conflict as it answers.

## A pass over the tests

At 04603b3 the repository had 130,718 lines of Go, of which 41,294 were tests and 61,150 the product. This pass left 130,112, 40,609 and 61,142.
So it took 606 lines off, **and only 8 of them from the product.** The rest came from [helpers that the tests now share](harnesses.md#the-helpers-inside-the-tests).
We read `admin`, `cmd/muster` and the largest files of `fleet` and `client`, and found no rule that could go. `go fix` offered only changes that saved no line.
Lines of more than 120 columns were left alone, since breaking them adds lines.
