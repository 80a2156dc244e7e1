# Aliases: a second key, with no shared log
<!-- topic: sessions and commands -->

## The problem

A session must be found by its TEID, GUTI or address without asking 400 groups, and two sessions must never hold one
address. The alias hashes to one group and the session to another, and groups share no log. The outline is well known:
reserve the alias, write the session, verify on look-up, sweep the orphans.

The hard part is the sweep. A reservation whose session does not carry it is either an orphan or belongs to a writer
who is about to use it. Remove it, give the alias to someone else, and the slow writer's write makes a second holder.

## The options

Only the last was built; the others fell to these arguments.

| | why not |
|---|---|
| sweep only reservations older than some timeout | a paused writer outlasts any timeout |
| write the session first, then claim the alias, and undo on failure | for a while two sessions carry it, and for ever if the client crashes |
| two-phase commit, with an intent in the session's group | safe, but three writes in sequence, and intents to sweep as well |
| the sweeper leaves a tombstone in the session's group, which refuses the late write | safe, but when may the tombstone go? Only a clock could say |
| **tombstones, merged into one number for each hash slot** | |

A reservation has a token from its group's counter. Before it is released, that token is *revoked* in the session's
group, in the same log as the write that it races, so one of the two wins. Tokens of one hash slot only rise, so the
group keeps just the greatest revoked in each: 16,384 numbers at most, for ever, and no clock. The price is that an
innocent writer with an older token of the same slot is sometimes told `REVOKED`, and reserves again.

Since revoking is safe at any time, nobody has to wait for the sweeper: a writer that meets an orphan evicts it
at once, which matters when an address is reused a moment after its session ends.

A token must be tied to its alias and key, or a client's slip would break uniqueness without a sound. So tokens carry
a checksum.

## How it is checked

`TestAliasStaysWithOneSession` lets rapid take the four steps in any order, with any token ever issued.
Four deliberate breakages were each caught in 10 runs of 10: a write that ignores revocations, a release that ignores
the token, a revocation that can lower the slot's number, and one that ignores whether the session carries the alias.
A fifth was never caught, and corrected a wrong belief: giving a *new* token when a reservation is repeated is not needed
for safety. It is for progress, or a writer whose token was revoked would be refused until someone released it.

`TestAliasesStayUniqueThroughFailovers` does it on real processes, under kills, freezes and a restart of everything,
with a saboteur that revokes every reservation that it sees.

## What they cost when unused

An empty field in each op and record, and a few branches. To measure that, a scratch copy had every trace of aliases, [take-over](take-over.md)
and [expiry events](expiry-events.md) taken out of the path of an update and a read. Both ran `BenchmarkSteadyLoad` of `internal/serve/frontend` at the same
time, pinned to the same core so as to share its noise (the machine of [slabs.md](slabs.md)):

| CPU seconds for 2.88 million commands | | | | | |
|---|--:|--:|--:|--:|--:|
| as it is | 2.37 | 2.37 | 2.96 | 2.99 | 3.00 |
| stripped | 2.15 | 2.26 | 2.78 | 2.89 | 2.86 |

That is 35 to 75 ns a command, or 3.5 to 10% of parsing and applying with everything in cache. But those are a small
part of the job. A group at 30,000 commands a second used 1.04 to 1.20 cores, 35 µs a command or more, of which this is
under 0.5% even counting each write on five voters. The sweeper's share is one timer every three seconds.

## Later: tokens need a key

A checksum caught slips, and that was thought enough, since a client with the password can delete sessions anyway. But a deleted session can be
made again, and a revoked number can never be lowered. One genuine token from a staging fleet blocked a hash slot.

Raising the alias's counter past the bad number would have handed the client control of the counter. Mixing in the fleet's name would not stop a forgery,
or a staging fleet of the same name. So tokens and receipts carry an HMAC, under a key derived from `hints.key`, which every voter of every existing
fleet already has. Old tokens may still add an alias, so that a write repeated across the upgrade gets its first reply. They may not revoke.
During the upgrade, a group that is still old refuses new tokens. A number that was raised before the upgrade stays raised.

How a transaction passes an alias from one session to another is in [passing-aliases.md](passing-aliases.md).
