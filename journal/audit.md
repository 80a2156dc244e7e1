# Auditing the promises from outside
<!-- topic: finding what is wrong -->

[docs/evidence/audit.md](../docs/evidence/audit.md) has the method and the current results. This is how it came to cover resizes, backups, rollbacks, upgrades and the Go client, and then hosts and splices. [The earlier runs](runs/audits.md) are logged apart.

## Choices

- **The Go client's calls go into the same record, on the same sessions.** A checker of its own would have missed a disagreement between the two clients. Each error is
  translated into the reply that promises the same, so `ErrUnavailable` is tested as `TRYAGAIN` is: the write goes again with its `ID` and another value.
  Half the calls have deadlines of a second or much less, and `MaxCalls` is 80, so that a run sees tens of thousands of each error.
- **A restored session is a read that lasted as long as the backup.** Its version is new, so it is matched by value. That checks a backup against the whole
  load, with no workload of its own. Sessions that can expire are left out.
- **A rollback of three or four disks needs the others to lag.** Beside two current disks, three backups lose nothing, or only the last instant, and no latch is promised.
  So the others are paused first. The fault also waits until the other group is healthy, since that group holds the marks.
- **Most sessions share two hash tags**, so `muster move` shifts half the fleet's load and its remembered replies in one order. A quarter have no tag, and a resize moves them in many.

## What went wrong

- The first run failed on a restore that "could not be resumed". It had been killed just after it finished, and the command rightly refused to run the same plan
  again. The audit now confirms the new plan, as an operator would.
- The fork of three clones no longer happened, presumably because the marks stop the clones' roll call. The fault now pauses the other group too, and forks again.
- The overload fault had stopped causing any shedding, since only unordered connections are shed. Half of its connections are now unordered, and the commands shed are counted: 5,000 to 33,000 in a fleet that meets it.
- Only a few of the twelve short silences in a fault depose the leader on a crowded machine, where the timeout adapts to the noise. The count is printed.
- Seed 4 dealt the overload to the third group, which has no sessions of its own, and the audit crashed without a verdict. It now floods with the first group's sessions.
- The next run hung in that fault: a redirect to another group has a fourth word on an unordered connection, which the audit took for the address.
- In seed 5, the two fleets beyond the limits that served an old state had three breaches of "every reply is a documented one", which does not bind them, so no examples were printed.
  A run of those two faults alone, at `-rate 6000` and with the examples printed, gave one each: a write whose outcome stayed unknown. By the code, only a Go client's
  call that ends in `ErrUnknown` is recorded so.
- With a broken build, each step of the upgrade waited its full minute. A fleet's run now ends when a group first stays down.

## What seed 8 did not reach

Several features came after the audit was written, so its clients were read against each.

| feature | reached before? | now |
|---|---|---|
| a deposed leader's `MOVED` for writes that it had proposed | yes, by `INCR` and transactions, as [a broken build](#broken-builds) showed | the same |
| replies found by SHA-256, across the rise of the level | yes, but nothing showed it | counted: 4,490 writes of level 1 were repeated at level 2 in seed 9 |
| `CLIENT PACE` | no: the Go client sent a fifth of the calls, and must send most | the sparse fleet. In a client that printed the leader's answers, 350 of 747 set a pace |
| `CLIENT GUESSES` and `Options.Urgent` | no: only the audit's own connections used aliases | two Go clients fight for the same aliases, and use new ones. In that client 731 look-ups were waiting when a guess came |
| a position that follows its hash slot | only for false alarms: the counting client soon wrote to the new group | clients that write once and fall silent |
| an idle group's log time | no: no group was ever idle | the sparse fleet's second group. A run makes only about 20 such checks, since each takes seconds |

The sparse fleet is a fourth fleet rather than a phase of the others, so that their load and their seeds are as they were.

## Broken builds

Two builds had several rules broken each, in the binary and in the client, so a count below may owe something to another breakage in its build.

| breakage | caught as |
|---|---|
| marks are ignored | 201,616 breaches of the rollback's latch, and 4,285 of promise 1 |
| the Go client never has its position judged | 8 losses of 8 not reported |
| the Go client says "not applied" after a lost connection | 7,005 refused writes that had been applied |
| `WATCH` notices no change | 33,351 wrong sums |
| a leader ignores its voters' feature levels | 12,957 transactions applied too soon, and voters that could not rejoin |
| a move leaves the remembered replies behind | 112 repeats with the wrong reply |
| a group serves while it is being restored | 332 breaches of the rule for restores |

These were tried later, on the sparse fleet alone (`-fleets sparse`).

| breakage | caught as |
|---|---|
| a new leader counts the idle time twice | 5 early expiries in 7 checks |
| `Lookup` believes a guess without checking the alias | 314 wrong look-ups of 3,341 |
| a deposed leader refuses its proposed writes at once, without waiting for the next term | **not caught** in two short runs there. With `-fleets resizing -only deafen`: 9 wrong counts of `INCR`, and 2 failed transactions that a reader saw |

The sparse fleet probably misses that last one because the Go client sends a refused write again with the same `ID` and value, which hides the false refusal.
Even in the other fleet no session write of the pipelines exposed it, so that check rests on the clients that always have a write in flight.

## Where the later features meet

The audit held on `d6f7495` as it was, in 6,082,650 operations under 105 faults. But it started every voter itself, from one folder, so it could not meet a bundle, a relocation or `muster up`.
It also never made the Go client take a detour, and no alias of its own lived long enough for a sweep to pass over it.

| added | why in this way |
|---|---|
| the hosted fleet | Machines run `muster up` from a join file, so the faults hit a whole folder, bundle included. A removed machine comes back on an old snapshot, and stays running. The clients and the checker are the same |
| its backups, from a second folder | From the first, five of six failed on the lock of a resize or a removal, and so never overlapped one |
| an address of their own for the Go clients | The firewall can then hide a leader from them alone, while the audit's clients watch what it does |
| the spliced fleet | It has the shortest window of IDs, 30 s. The other fleets repeat writes for two minutes, and so cannot |
| one writer for each hash and list | It knows every reply beforehand, so `ONCE` needs no checker |
| a second consumer, for the Go client | What the audit's own consumer reads is checked against the writes, and is then what the Go clients must have been given |

One build had four rules broken, and each new check failed in a run of 35 s:

| breakage | caught as |
|---|---|
| `ONCE RPUSH` loses its ID | 1,416 wrong replies of 3,067 |
| the sweeper revokes what is carried | 87 of 228 held aliases lost |
| a consumer acknowledges first, and drops one page in twenty | 128 events of 1,945 never given |
| a spliced connection is read for an hour | the one increment was applied twice |

The first runs found only a misleading error. Two bugs came from reading with the question "what was planned before this, and is published after it?", and "who else has this right?".
A shrink planned its `fleet.toml` minutes before it published it. The first fix only made the shrink look again; but `host add` had the same gap, so any rewrite of the file now fails if the file has changed since it was read.

A wrong guess: an early run showed a `resize` that waited for a dead host while it held the folder's lock, which `host remove --gone` needs. That looked harmless, since the error names the process to stop.
Seed 19 then failed on it, with a slot vacant for over a minute. A mover already gave way if a group had latched. Now any wait of over 15 s does, if another command wants the lock.
The price is that a scheduled backup can end a resize which is stuck, and that must then be run again.
Seed 20 failed on the same lock. A `move` to a latched group waited 5 s for it to heal, `recover --confirm` waits 5 s for the lock, and the audit retries the move at once. So `recover` lost twice, and
a third time to another group's `recover`. On the overloaded cores each of its plans also took 6 to 15 s. That first check of a move now ends as soon as the lock is wanted.
When a fleet's run is given up, its other waits and its writes in flight are counted as breaches too, which accounts for the other broken rows of seeds 19 and 20.
The same seed then failed in two other fleets, since a seed does not fix the timing. After a storm, the process with the best log shared its name with a copy, and `recover` looked for it by name alone.
The plan gives its bound address, so `recover` now asks there too.

One thing is left. A resize of 9 MiB took 135 s on eight overloaded cores, with its groups under faults, where its plan said "at least 3s".
