# A second reading of void entries, eight changed tests and the undertaker

A model that wrote none of this read it at `4bc2fa8b`, in a few minutes. It ran the unit tests of compression, of the undertaker and of a connection between loops once each, and they passed.
It ran no fleet and no simulation. So every verdict comes from reading, unless it says otherwise. It found no loss and no wrong answer.

## Two finds, which are not mended

**An honest leader can make a void entry.** `makeDiff` asks whether a session has expired at this entry's log time, and so takes log time to rise from one proposal to the next.
But `holdLogTime` sets it back to that of the last *applied* entry, as when a group gives away its last hash slots. An entry in flight may then expire the session first.
A scratch test of the store showed it: a TTL of 1 s, the store at 990 ms, an entry in flight at 1,010 ms, and then a rewrite at 990 ms. That was diffed, and was void. No voter was driven there.
All replicas agree, the round's writers get `UNKNOWN`, and an error is logged. The simulator would fail such a seed. The mend is for the `Compressor` to remember the greatest log time that it has been shown.

**A pool's value changes without its version,** in `takeFromPool`, against the comment on `HasBases`. So the void rule does not guard a diff from a pool's definition.
The leader's foresight does: a take marks the pool's key as written. No failure follows today. It would be safer to take no diff from a pool, and now none is taken (`TestNoDiffRestsOnAPool`).
No client sees the part that changes, which is where the next search begins. `WATCH` on a pool does not notice a take, but it could not notice a release either, since that changes only an alias. The manual says so.

## The void rule

| question | verdict |
|---|---|
| Can replicas disagree? | No way was found. The rule reads only a session's presence, version and value before the entry, and no clock. The leader's `HasBases` asks the same at the same point, and if it fails the leader goes the followers' way |
| Snapshots, expiry, moves | Expiry and packing go by the log alone. A fired timer keeps the value. The leader takes no diff while a move is packing, or behind an op that may write any key |
| Tails, restore, recover, salvage | Tails go through the same `Apply`, before the founding. A founding that an operator has ordered is never logged, but sent as a snapshot. A new leader takes no diff until its term's first entry is applied. Salvaged pieces hold whole values |
| Is a voided write called saved? | No. Its round fails before it is performed, and its ID is not remembered, so a repeat runs it once |
| Is a performed write called unsaved? | No. A round that is given up answers its writes with `UNKNOWN`, and never `TRYAGAIN` |
| Do sizes tell one user another's data? | No more than `SECURITY.md` says. Every role that writes may read, and windows follow the set of writers. Whether compression rests depends on all users' values, but only on how well each window compresses |

## Changed tests

| test | verdict |
|---|---|
| [bulk that compresses](../changed-tests/bulk-that-compresses.md) | As strict. The lengths are the same |
| [a record that lagged](../changed-tests/a-record-that-lagged-at-rest.md) | As strict. One read sets the scene |
| [a search that filled memory](../changed-tests/a-search-that-filled-memory.md) | It hides nothing. The new line only rejects orders, and the model would have refused that answer in every later state |
| [more seeds](../changed-tests/more-seeds-for-searches.md) | It checks the old seeds and three more. Only the demand that some seed sweeps a lookup is easier to meet |
| [orders that grow](../changed-tests/orders-that-grow.md) | Exact for the new rule. That rule is looser on purpose: a slow fleet's orders may have 512 KiB. This test no longer uses the default rate |
| [a window that doubles](../changed-tests/a-window-that-doubles.md) | The same figures, for new calls only. Old calls have a test of their own, which was not read |
| [no live witness](../changed-tests/the-random-operator-names-no-live-witness.md) | The checks are the same, but the workload is narrower. What it drops is a false word that the manual forbids. It also drops harmless cases of that, and nothing counts the declined plans |
| [a repeated migrate](../changed-tests/a-repeated-migrate-waits-for-its-hosts.md) | Stricter, since `migrate` can no longer start the voters itself |

## The last two mends, and the undertaker

- `1f827a07` changes only the estimate of overload. A porter may count again before the connection reaches it, or be debited for bytes that it had yet to count, so the sum can still be off until its next count. The commit has no test.
- `df3787ae` holds. A connection is in the set or in one loop, never both, and the set is closed only after every loop has ended.
- The undertaker closes every descriptor but its pipe at once, or exits. Until then it has copies, as any forked child has, which could only delay a successor. It writes to no memory, uses no stack, and has every signal blocked.
  The memory that it keeps maps no data file. A voter that replaces its own program closes the pipe too.

## Not reached

The loader's handling of a snapshot taken in mid-move, the splicing of tails, and the chores' determinism were taken from the existing tests and not read again. Leaks by timing were not studied.

The void entry after a held log time has since been mended: a `Compressor` goes by the greatest log time that it has been shown (`TestNoDiffRestsOnASessionThatAnEntryInFlightWillExpire`).
