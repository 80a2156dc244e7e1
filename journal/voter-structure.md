# One owner for each piece of the voter's state
<!-- topic: the code -->

## The problem

`internal/protocol/voter` was one object spread over 49 files (51 after the fixes that came just before). `node` embedded `*Voter`, so any method could reach any field, and 37 of the
files called each other in one cycle. A reviewer needed three hours for a protocol that was meant to be read in one. Rollback
detection, moves and faster failover were all about to be added there.

## Options

| option | verdict |
|---|---|
| a package for each role | Not built. The compiler would enforce ownership, but roles share the messages, the directory handle and the timers, so nearly everything would have to be exported |
| roles return their next state, and the `Voter` acts on it afterwards | Not built. A member can be retired by any entry that it applies, and must stop before the next message leaves. Deferring that would have changed behaviour in the one place where it matters most |
| **roles in one package, with a four-method interface back to the `Voter`** | Chosen. The calls are synchronous, so every step happens in the same order as before |

A member was still too large as one type. It is now a `node` (Raft, the replica and contacts), and parts that build on the node and do not
know the member. Whatever needs no voter at all became a pure package: `replica`, `evidence`, `flow` and `directory`.
[docs/architecture.md](../docs/architecture.md) has the picture. A test in `internal/lab/lint` fails if two of the package's files call each other.

| | before (89a3596) | after (7562472) |
|---|---|---|
| methods that could reach all of the state | 249 | 45, on `Voter` |
| the next largest type | | `leader`, with 36 |
| cycles of calls between files | one, of most of the files | none |
| invariants checked after each simulated step | the roster's | 19 more |
| lines of code | 4,198 | 4,484 |
| lines in all, with comments, imports and blank lines | 6,104 | 6,653 |

**The aim of no more lines was missed**, by 549. About 100 are package clauses and imports, 70 are the invariants, and the rest is
mostly constructors, and arguments that pass what used to be reachable from anywhere. Small files were merged (51 became 44 in `voter` itself)
and duplicate helpers were removed, but getting to zero would have meant giving up the separation.

Three things that misled readers were put right. The rule that a merged append takes the later commit index was in a file that claimed not to bear
on safety, and is now `replica.Extend`. The use of `RejectHint` has accessors and a comment in `wire.go`. And the roster's history now says that
the protocol reads its last line.

## Showing that nothing changed

Golden files pinned the formats first. Then `go run ./tools/traces -seeds 1-10000 -against 89a3596` compared a digest of every message, system call and
answer of each seed.

- **The first comparison failed on 5,306 seeds.** A one-line fix had been committed while the restructuring was being written, and was lost in the merge.
  No test had noticed. It came back in 2b350b8.
- **With that line restored, 9,998 seeds were identical, and two (6177 and 6279) were not.** In both, a claimant promised to a roll call and was
  then shut down with requests waiting. The old code still had the claimant's idea of the leader, and redirected those clients to it. A promiser now
  has no claimant's state, so they get `CLUSTERDOWN`, which is true: there is a roll call, so there is no leader. Keeping the old state for this one
  case made both seeds identical, which confirms the cause. It was not kept.

Speed did not change. With `go run ./tools/measure load --rate 90000 --duration 15s`, alternately on a 32-vCPU EPYC, the voters used 1.49, 1.12 and 1.24 cores before and
1.22, 1.19 and 1.32 after. Write p99 was 11.1, 8.8 and 9.8 ms before, and 9.5, 9.3 and 10.5 after.

Every mutant was rewritten for the new layout, and each is caught by the same test as before, except one that had been timing out and was given another.
