# Transactions
<!-- topic: sessions and commands -->

**The problem.** A subscriber has several sessions, and a network function that takes the subscriber over must get all
of them or none. With one write for each, two survivors can end up with half each. Users also expect `MULTI`, `EXEC` and
`WATCH`, which we had refused. Neither may slow ordinary writes, or let one client hold up a group.

## MULTI and EXEC needed nothing from the log
The ops of one request are already one log entry, and run with nothing in between. So the front end keeps the commands
until `EXEC`, and puts them in one request. The voter was not changed, and a transaction without `WATCH` writes nothing
that the first release could not read. `GETDEL`, `GETEX` and `SET ... GET` use the same fact: each is a read and an
existing write, side by side.

## WATCH
Redis sets a flag on the connection when a watched key changes. That cannot work here: between the leader's look at the
flag and the entry's turn, earlier entries are applied, and all five voters must decide alike. So the condition is in the
log. `WATCH` returns the key's version to the connection, and `EXEC` begins with a guard op that compares it and, if it
differs, skips the writes that follow. Versions are never reused, which covers deleting, recreating and expiring.

The hard case is a key that is absent at `WATCH` and at `EXEC`, and existed in between. The client may have read it
meanwhile, so the transaction must fail. These options were weighed on paper, and only the last was built.

| option | why not, or at what price |
|---|---|
| take "absent both times" for unchanged | wrong, as above |
| the leader tracks watched keys, and the log checks only that the key is absent | misses a create and a delete among the entries in flight, and needs a hook in the voter |
| for each hash slot, remember the last create or delete | a transaction's keys share a hash slot, so writing any other session of the subscriber would fail it |
| in a few thousand buckets of keys, remember the greatest version deleted | `WATCH` stays a read. But every delete pays, and every snapshot has a new format even in a fleet that never watches, which stands in the way of a rollback |
| **`WATCH` is a write that gives an absent key a version, until it is created** | `WATCH` costs a log entry. Nothing is stored, and no snapshot changes, until an absent key is watched |

The versions of absent keys are a ring of 16,384, by a hash of the key. Losing one, or two keys sharing one, can only make
a guard fail, and clients already loop on that. A client that watches absent keys as fast as it can will therefore make
others' transactions on absent keys fail more often. When hash slots come to move between groups, a group that gives one
away must empty the ring, or a key could be created and deleted elsewhere unseen.

Two rules came from thinking about what clients do by themselves.
- Cluster clients may resend `MULTI` to `EXEC` after `MOVED`, on a connection that has no `WATCH`. So a watched transaction
  that was certainly not applied gets a null, which sends the client back to `WATCH`.
- A client may pipeline `WATCH` with the rest. The connection is not read while its `WATCH` is in flight, and if the
  voter refuses that, `EXEC` gets a null.

## All or nothing, exactly once
Redis does not roll back, and we kept that, so `MULTI` alone does not solve the problem. `WATCH`, a read and `EXEC` do, in
three round trips on a connection of their own. But after a lost reply the watch is gone, and the client cannot ask what
happened. An `ID` on each write does not help, since resending without the watch could apply some of them.

We considered `EXEC ATOMIC ID id`. No stock client can give `EXEC` arguments, and the Go client shares one connection
among its callers, where state between commands is a nuisance. So it is one command, `SESSION.ATOMIC`, which is routed,
resent and remembered like any other write. Its syntax, with a count before each write, is the price.

It needs no undo log, because each write must be to a different key: all are checked, and then all are made. It needs
only one remembered reply of 48 bytes, because the writes take consecutive versions, and the resent command supplies the rest.

## Bounds
A transaction cannot be interleaved with other clients' commands, so it is weighed as a whole by the
[weights](../internal/store/session/weight.go) of its ops, counting records at the size that its own earlier writes may give them, and refused
above 24 MiB. The weights rest on what the leader has applied, so just after an election a transaction can be weighed
too lightly, as a pipeline can. A `SESSION.ATOMIC` that is too heavy still looks up its `ID`, since it may have been
applied when its sessions were smaller.

## What the tests found
- The differential test showed that Redis Cluster answers `CROSSSLOT` at `EXEC` even if a later command could not be
  queued. We had guessed `EXECABORT`.
- The first version crashed the leader on a write with `ALIAS` inside a transaction: the parser made for a queued command
  lacked the key that verifies tokens, which had been added at the same time. The fuzzer of hostile commands found it, and
  so did the Go client's test. `frontend.TestACommandRepliesInATransactionAsItDoesAlone` now goes through the whole table.
- To check the tests, we broke the code three ways: absences that never end, a guard that skips nothing, and a first
  version that is off by one. `session.TestStoreAgreesWithModel` caught each within five cases. With a guard that always
  passes, `test.TestTransactionsAreAtomicAndIsolatedThroughFaults` found coins made and lost.
- The simulator's random runs send no transactions. Faults are covered with real processes, by that test and by
  `client.TestSessionsChangeHandsTogetherAndOnceThroughFailovers`.

## What it costs other commands
`go test ./internal/serve/frontend -run - -bench SteadyLoad` times the front end and the store alone, with no disk or network,
so it shows a cost more plainly than a fleet would. Old and new ran alternately on an otherwise idle 32-core AMD EPYC
virtual machine. The figures are nanoseconds for each command: the median, and the range.

| | before (b6cf0f0) | after |
|---|---|---|
| as first written (6a21052), five runs each | 841 (823 to 1,093) | 931 (866 to 958) |
| mended (5763ef7), ten runs each | 1,029 (904 to 1,163) | 1,006 (859 to 1,250) |

The first difference was within the noise, but a profile showed a real cause. To share code with `EXEC`, the record of a
pending command had come to be returned by value, and copying it took about 6% of the time. It is now filled in place.
The second comparison includes other changes made in between, among them the split of the front end, and its noise is
too great to show or rule out a difference of 3%. We did not compare whole fleets, or time transactions themselves.
