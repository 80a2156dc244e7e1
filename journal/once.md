# An ID on any write
<!-- topic: sessions and commands -->

**The problem.** A proxy that hides failovers must resend a write whose reply was lost. Only `SESSION` writes could have an ID,
so a resent `INCR` or `LPUSH` would be applied twice. Remembered replies are already most of a busy voter's memory, at 48 bytes each, and must not grow.

## The form on the wire
These were weighed on paper, and only the last was built.

| option | why not, or at what price |
|---|---|
| `ID id` at the end, as sessions have it | `DEL a ID x` and `LPUSH k ID x` already mean something else |
| a command that sets the ID of the next one | two frames, which a redirect or a shed command can separate, and state in the connection |
| **`ONCE id command...`** | the key is the fourth word, which `COMMAND` reports. A client with its own table of commands takes a redirect |

The prefix is taken off before the command is looked at, so roles, prefixes, routing and weights have no second path. A voter of an
earlier build answers that the command is unknown, and so never applies it without its ID.

## What is remembered
A reply has room for a status, a version and a fence. A write that counts has no use for the fence, so its number goes there. That covers
every reply but those with values: `GETDEL`, `GETEX`, `SET ... GET`, and a pop that took something. Their repeat gets the error `APPLIED`, even if the value was short or,
for the first three, missing. Up to 15 bytes would have fitted, but then a program would work with short values and fail with long ones.

An earlier build would remember the fence where this one remembers the number, and the voters would differ. So such writes need feature level 3.
A plain `ONCE id SET` leaves the same bytes in every build, and needs no level.

## Two traps
- **A date.** The leader turns `EXAT` into a TTL, so each attempt is another op, and was going to be refused as a reused ID. The op now carries the
  date too, and the hash of its arguments leaves out the TTL.
- **A transaction that reads.** One ID on `EXEC` could remember only that it ran. An ID on each write gives a repeat all its first replies, and needed nothing
  new, since a transaction is applied wholly or not at all. But in `MULTI; LRANGE k 0 -1; DEL k; EXEC`, the repeat would read an empty list and report
  that it had deleted one. So if a transaction has a read under `ONCE`, and a write turns out to be a repeat, the whole reply is `APPLIED`.
