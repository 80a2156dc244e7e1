# Passing an alias on in a transaction
<!-- topic: sessions and commands -->

**The problem.** A network function that replaces a session wants the successor to keep the subscriber's address. A transaction that
deleted one session and gave its [alias](aliases.md) to another failed with `ErrAliasTaken`. With two writes, a look-up in between finds
nothing, and a rival can take the address.

The alias's group keeps a reservation that names one key, and shares no log with the sessions' group. We twice concluded that the
reservation must therefore name both sessions for a while, and left it. That was the wrong guess. The sessions of a transaction
share a hash slot, so the old key already leads to the right group, now and after any move.

## The options

They were weighed on paper, and only the last was built.

| option | why not, or at what price |
|---|---|
| `Commit` adds the alias in a second write | It is not one instant, and a crash in between loses the alias |
| the reservation names both keys until the client settles it | It changes the log, the tokens, the sweeper and every client's look-up. Two reads can both miss an alias that passes back, and a crashed client leaves work behind |
| aliases are reserved for a hash slot, and each group indexes all that its sessions carry | The simplest rule, but every alias pays for a second index, and tokens change their meaning |
| the old key keeps a forwarding record | It is a new kind of record, which expiry, deletes, moves and backups must keep in step with the heir |
| **the heir's alias is marked as inherited, and the group indexes only those** | One bit in the record. The index follows from the records, so snapshots and moves carry nothing new |

## How it works

A write in `SESSION.ATOMIC` may say `ALIAS alias INHERIT`, if another write in it gives the alias up. The reservation is not touched. From then on the
group answers every question about the old key and that alias for the heir as well ([inherit.go](../internal/store/session/inherit.go)).

- **One session.** Inheriting needs a giver in the same log entry, and only one write may claim the alias. The old key can still get a token, so a write with it is refused as `ERR TAKEN`.
- **Look-ups** are still one read in the sessions' group, so they are linearizable for the same reason as before. Older clients find the heir with no change.
- **A crash** leaves nothing, since passing is one write.
- **The sweeper** is unchanged. Revoking fails while an heir carries the alias, and its counts are by hash slot.
- **A rollback** is closed by the first use, as for all of feature level 3, and a move that brings an heir waits for that level. A backup drops the mark, since a restore reserves every alias afresh.

One consequence was easy to miss. A look-up can now return a key that it did not name, so the user's prefixes are checked against the heir,
and the command is [weighed](fairness.md) by the heir's size.

## The price

The Go client learns who carries the alias by trying to reserve it, so such a commit takes five rounds. A client that knows can send `INHERIT` at once.
`ErrAliasTaken` costs one more read than before, to name the real carrier. A user with prefixes must reach the first key as well as the heir's.
Such a user can also find the hash slot, though not the key, of another user's heir to an alias within its own prefixes, by asking about keys of its own.
An older Go client that gives an heir its own alias again gets `ErrAliasTaken`. One that gives the first key the alias again gets `ErrRejected`, and not `ErrAliasTaken`. The refusal first began with `TAKEN`, which made such a client repeat the write until its deadline. None of this was timed.

## How it is checked

`session.TestAnAliasThatIsPassedOnStaysUniqueAndCanBeFound` takes the steps of two groups in any order, with any token ever issued, and with expiries and
snapshots in between. After each step a look-up must find exactly the sessions that carry the alias. A simulator scenario moves an heir to another group,
and six mutants (`tools/mutants/aliases.go`) each break one rule. In the simulator's random runs a rival passes its alias on and back, or lets an heir expire, while another client looks it up. The audit's clients pass aliases down lines of heirs, and no look-up may miss one meanwhile.
