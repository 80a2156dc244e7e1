# The model: what Spin can show, and what it took
<!-- topic: finding what is wrong -->

## The problem
The roll call's worst bugs need several rare faults in one order, which random simulation seldom finds. An exhaustive search does,
if the model is small enough to finish. We wanted one that a newcomer can read, that CI checks in under two minutes on two
cores, and that has been seen to fail. [spec/README.md](../spec/README.md) has the results. Times here are for one core of a shared Xeon 2.3 GHz virtual machine.

We chose Spin because it is one Debian package and needs no JVM. We did not try TLA+. The price is that Spin knows nothing of symmetry,
so a few lines of C sort the five slots after each step.

## Two models, not one
The handoff is about nodes that disagree on the roster, so it needs real configuration entries. The roll call is about disks
that lie, and needs none. We did not try to check both at once: each alone is near the limit.

## Getting the roll call to finish
States for the smallest useful bound, one roll call in term 2:

| version | states | time | term 3 as well |
|---|--:|--:|---|
| disks, backups and claimants in the state; **one** copy allowed | 5,046,373 | 32 s | not tried |
| claimants appear when they act, on any disk; unlimited copies | 2,496,906 | 29 s | unfinished after 40 s |
| a process dies only to make room; the recheck is one step; doomed calls are cut | 142,812 | 1.9 s | unfinished after 60 s |
| a promiser is just sound or unsound | 16,841 | 0.2 s | unfinished after 90 s |
| count an entry's acknowledgements, not who gave them | 10,764 | 0.1 s | a false alarm after 123 s |
| cut calls that too many slots have already passed | 3,617 | | 1,721,125 states, 52 s |

The first version modelled faults as they happen: copy, stop, start, restore, wipe. Nearly all of its states differed in where some
dormant disk lay. The second is both smaller and stronger, since "any disk at all" covers every history of copies. The later steps are
arguments that one order of events is no better for the adversary than another. They are the weak point, as Spin cannot check them. The mutants
are our evidence that they did not cut away the dangerous runs.

## What we learned about the design
- **The limit is narrower than "two unsound slots at a time".** It is needed only at the instant of a roll call's last promise.
- **A promise counts as something acknowledged.** We first wrote that a sound slot may have forgotten its promises. The mutant that does so loses a
  write with no other unsound slot, given four terms. Only being seated again lets a slot forget one.
- **The handoff is safe with no gate.** Fresh Raft ids and one change at a time are enough to keep a superseded voter out of every quorum that
  matters. The gate is a second defence, and is how the old process finds out.
- **It does depend on storing the commit index with the entries.** Without that a candidate can count by a roster two changes old.
- We read `internal/protocol/voter` against the models and found no hole. It differs in that a change is conditional on its seat's version
  rather than the whole roster, that a leader may apply what it has not yet synced, and that a promiser looks at its directory again. The
  handoff model allows the second, the first changes nothing while one change is pending at a time, and the third is not modelled.

## Wrong turns
- **A false alarm.** At three terms Spin reported a stale quorum. A promiser had installed its founding after the new era had already replaced it, so one
  slot had two voters in one era. The model's one-step handoff had failed to retire a voter that had not started yet; the real one retires it by its id.
- **Mutants that failed for the wrong reason.** With only the loss check on, "no recheck" was caught at once, and we nearly left it there. The trace
  showed one term founded again and again, overwriting the model's own record of the log. Once that was forbidden the mutant *passed* at two terms.
  A real loss needs an election in between, so it now runs with three. Read the counterexample, even when it is the one you wanted.
- **A rule that looked harmless.** "Retire and seat in one entry" loses no write within four entries, though it lets a superseded voter count.
  So each mutant names the property that it breaks.
- Breadth-first search gives the shortest traces, but did not finish three of the mutants in 40 s that depth-first search catches in seconds (two of them
  against a stricter property). It is an option, `-shortest`.

## Not done
Four terms with two unsound slots: we stopped it after ten minutes and 7 million states. Each further unsound slot cost 11 to 40 times the states at the other bounds.
Two handoffs with three terms and six entries: stopped after twenty minutes, 35 million states and 8 GB.
